// Package volatiledisk provides a file system on a disk whose write cache a power loss discards.
// Killing a process keeps its unflushed writes, and a shutdown of ext4 keeps those with O_DIRECT.
//
// The disk is a loop device on a FUSE file, so each flush of the device arrives as an fsync.
package volatiledisk

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
)

// Disk has an ext4 file system.
type Disk struct {
	t                   testing.TB
	fusePath, mountPath string
	fuseRoot            fs.Inode
	image               *os.File
	size                int64
	// device is replaced after each power loss, because another process's copy of the mount namespace can keep the old mount.
	device *device
}

// Mount mounts an empty Disk of size bytes on mountPath until the test ends. It skips the test if the machine allows
// no FUSE mount or no loop device.
func Mount(t testing.TB, mountPath string, size int64) *Disk {
	t.Helper()
	image, err := os.Create(filepath.Join(t.TempDir(), "image"))
	require.NoError(t, err)
	t.Cleanup(func() { _ = image.Close() })
	require.NoError(t, image.Truncate(size))
	harness.MustRunCommand(t, harness.NewCommand(t, harness.RequireTool(t, "mkfs.ext4"), "-q", "-b", "4096", "-E", "lazy_itable_init=0", image.Name()))

	d := &Disk{t: t, fusePath: t.TempDir(), mountPath: mountPath, image: image, size: size}
	options := fuse.MountOptions{DirectMountStrict: true, MaxWrite: 1 << 20, DisableSplice: true}
	if _, err := fs.Mount(d.fusePath, &d.fuseRoot, &fs.Options{MountOptions: options}); err != nil {
		harness.SkipTest(t, "the test needs the permission to mount a FUSE file system: %v", err)
	}
	t.Cleanup(func() { require.NoError(t, syscall.Unmount(d.fusePath, syscall.MNT_DETACH)) })
	if err := d.mountFileSystem(); err != nil {
		harness.SkipTest(t, "the test needs a loop device: %v", err)
	}
	t.Cleanup(func() {
		CutPower([]*Disk{d}, func() {})
		d.unmountFileSystem()
	})
	return d
}

func (d *Disk) mountFileSystem() error {
	d.device = &device{image: d.image, size: d.size, flushedSectors: map[int64][]byte{}}
	name := fmt.Sprint("device-", len(d.fuseRoot.Children()))
	d.fuseRoot.AddChild(name, d.fuseRoot.NewPersistentInode(d.t.Context(), d.device, fs.StableAttr{Mode: syscall.S_IFREG}), false)
	if output, err := harness.NewCommand(d.t, "mount", "-t", "ext4", "-o", "loop", filepath.Join(d.fusePath, name), d.mountPath).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	return nil
}

// unmountFileSystem waits until killed processes have closed their files.
func (d *Disk) unmountFileSystem() {
	harness.WaitUntil(d.t, harness.DefaultTimeout, func() error { return syscall.Unmount(d.mountPath, 0) })
}

// CutPower stops disks, and calls killUsers before any of their requests has failed. killUsers must not wait for the processes.
func CutPower(disks []*Disk, killUsers func()) {
	for _, d := range disks {
		d.device.mutex.Lock()
		defer d.device.mutex.Unlock()
		d.device.isOff = true
	}
	killUsers()
}

// RestorePower follows CutPower. It discards each unflushed sector with lossProbability, and mounts the file system again.
func (d *Disk) RestorePower(lossProbability float64) {
	d.t.Helper()
	d.unmountFileSystem()
	require.NoError(d.t, d.device.discardUnflushedSectors(lossProbability))
	require.NoError(d.t, d.mountFileSystem())
}
