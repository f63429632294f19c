package agent

import (
	"errors"
	"fmt"
	"unsafe"

	"github.com/pumice-fleetworks/picket/internal/client/engineabi"
	"github.com/pumice-fleetworks/picket/internal/platform/sharedmemory"
	"github.com/pumice-fleetworks/picket/internal/platform/sysmemory"
)

const (
	channelOffset = int(unsafe.Offsetof(engineabi.SessionMemory{}.Channels))
	channelSize   = int(unsafe.Sizeof(engineabi.ChannelMemory{}))
	// firstChannelCount channels are mapped with the state, so that a lack of address space refuses a new worker at its start.
	firstChannelCount = 16
	// heapReserve is the address space that no mapping takes. The runtime aborts the agent if its heap cannot grow.
	heapReserve = 192 << 20
)

// sessionMemory maps the used part of an engineabi.SessionMemory, whose whole size is 2.6 GiB. One goroutine at a time calls its methods.
type sessionMemory struct {
	State *engineabi.SessionState
	// regions starts with the one that has the file and State. Each further one doubles the channels.
	regions  []sharedmemory.Region
	channels []*engineabi.ChannelMemory
}

func createSessionMemory() (*sessionMemory, error) {
	mappedSize := channelOffset + firstChannelCount*channelSize
	if err := checkAddressSpace(mappedSize); err != nil {
		return nil, err
	}
	region, err := sharedmemory.CreatePartlyMapped("picket-session", int(unsafe.Sizeof(engineabi.SessionMemory{})), mappedSize)
	if err != nil {
		return nil, err
	}
	m := &sessionMemory{State: sharedmemory.GetValue[engineabi.SessionState](region, 0)}
	m.addRegion(region, channelOffset, firstChannelCount)
	return m, nil
}

func checkAddressSpace(size int) error {
	if !sysmemory.HasHeapSpace(int64(size + heapReserve)) {
		return fmt.Errorf("the agent has less than %d MiB of free address space: raise its RLIMIT_AS (ulimit -v)", (size+heapReserve)>>20)
	}
	return nil
}

func (m *sessionMemory) addRegion(region sharedmemory.Region, offset, channelCount int) {
	m.regions = append(m.regions, region)
	for index := range channelCount {
		m.channels = append(m.channels, sharedmemory.GetValue[engineabi.ChannelMemory](region, offset+index*channelSize))
	}
}

// mapChannel makes m.channels include index, which is below engineabi.MaxChannelCount.
func (m *sessionMemory) mapChannel(index uint32) error {
	for count := len(m.channels); count <= int(index); count = len(m.channels) {
		if err := checkAddressSpace(count * channelSize); err != nil {
			return err
		}
		region, offset, err := m.regions[0].MapRange(channelOffset+count*channelSize, count*channelSize)
		if err != nil {
			return err
		}
		m.addRegion(region, offset, count)
	}
	return nil
}

func (m *sessionMemory) closeRegions() (err error) {
	for _, region := range m.regions {
		err = errors.Join(err, region.Close())
	}
	return err
}
