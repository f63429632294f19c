package simulation

import (
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/catalog"
	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

// badSector fails the reads of the first page of a file until a write covers it.
type badSector struct {
	path                 string
	isWritten, hasPassed atomic.Bool
}

type badSectorDisk struct {
	disk.FileSystem
	sector *badSector
}

type badSectorFile struct {
	disk.File
	sector *badSector
}

func (d badSectorDisk) OpenFile(path string, flags disk.OpenFlags) (disk.File, error) {
	file, err := d.FileSystem.OpenFile(path, flags)
	if err == nil && path == d.sector.path {
		file = badSectorFile{file, d.sector}
	}
	return file, err
}

func (f badSectorFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset < disk.Alignment && !f.sector.isWritten.Load() && !f.sector.hasPassed.Load() {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(buffer, offset)
}

func (f badSectorFile) WriteAt(data []byte, offset int64) (int, error) {
	if offset == 0 && len(data) >= disk.Alignment {
		f.sector.isWritten.Store(true)
	}
	return f.File.WriteAt(data, offset)
}

// stopWithBadSector kills a member, and gives it a bad sector in its first file with prefix and suffix.
func (s *scenario) stopWithBadSector(letter rune, prefix, suffix string) *badSector {
	host, sector := s.getMember(letter), &badSector{}
	host.killProcess()
	host.changeDisk(func(fileSystem *memdisk.FileSystem) {
		sector.path = slices.Min(slices.DeleteFunc(fileSystem.ListFiles(), func(path string) bool {
			return !strings.HasPrefix(path, prefix) || !strings.HasSuffix(path, suffix)
		}))
		host.badSector = sector
	})
	return sector
}

func TestNodeStartsWithBadSector(t *testing.T) {
	for prefix, suffix := range map[string]string{"locks/commits": ".segment", "shards/log": ".segment", "shards/files": ".image"} {
		t.Run(prefix, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.createStripes()
				databases := s.startOperator()
				_, err := databases.CloneDatabase(s.ctx, catalog.Reference{Name: s.model.name}, "clone")
				s.requireSuccess("clone", err)
				databases.Close()
				owner := s.commitOnlyOnABC("")
				owner.client.killProcess()
				s.stopWithBadSector('A', prefix, suffix)
				s.getMember('A').startProcess()
				time.Sleep(time.Minute)
				s.requireEqual("exits of A", s.getMember('A').takeRefusalCount(), 1)
				s.requireHealth()
				s.verifyOn("ADE", owner)
			})
		})
	}
}

func TestNodesWithTransientReadErrorsDiscardNothing(t *testing.T) {
	runScenario(t, func(s *scenario) {
		owner := s.commitOnlyOnABC("DE")
		owner.client.killProcess()
		var sectors []*badSector
		for _, letter := range "ABC" {
			sectors = append(sectors, s.stopWithBadSector(letter, "locks/commits", ".segment"))
		}
		for _, letter := range "ABC" {
			s.getMember(letter).startProcess()
		}
		time.Sleep(time.Minute)
		for _, sector := range sectors {
			s.requireEqual("the sector is overwritten", sector.isWritten.Load(), false)
			sector.hasPassed.Store(true)
		}
		time.Sleep(time.Minute)
		s.verifyOn("ADE", owner)
	})
}

func TestKnownBugBadSectorBesideStoppedNodePreventsStart(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.commitOnlyOnABC("").client.killProcess()
		s.getMember('E').killProcess()
		s.stopWithBadSector('A', "locks/commits", ".segment")
		s.getMember('A').startProcess()
		time.Sleep(20 * time.Second)
		knownbug.ExpectFailure(t, "a node with a bad sector does not start while another is down", checkEqual(s.getMember('A').getReport() != nil, true))
	})
}
