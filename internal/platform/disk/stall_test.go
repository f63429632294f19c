package disk_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
)

func TestDirectWritesExcuseOnlyOtherSlowOperations(t *testing.T) {
	for flags, expected := range map[disk.OpenFlags]time.Duration{0: time.Second, disk.OpenDirect: 5 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			fileSystem, resumed := memdisk.New(memdisk.Options{}), make(chan struct{})
			detector := &disk.StallDetector{FileSystem: fileSystem}
			fileSystem.SetFaultHook(func(operation memdisk.Operation) error {
				if operation.Kind == memdisk.OperationWrite && operation.Path == "slow" {
					<-resumed
				}
				return nil
			})
			writeFile := func(path string, flags disk.OpenFlags) {
				file, err := detector.OpenFile(path, flags|disk.OpenCreate)
				if err == nil {
					_, err = file.WriteAt(disk.AllocateAligned(disk.Alignment), 0)
				}
				if err != nil {
					t.Error(err)
				}
			}
			checkStall := func(expected time.Duration) {
				if actual := detector.MeasureStall(); actual != expected {
					t.Errorf("with flags %d the stall is %v, expected %v", flags, actual, expected)
				}
			}
			go writeFile("slow", flags)
			time.Sleep(4 * time.Second)
			checkStall(4 * time.Second)
			writeFile("log", disk.OpenDirect)
			time.Sleep(time.Second)
			checkStall(expected)
			close(resumed)
			synctest.Wait()
			checkStall(0)
		})
	}
}
