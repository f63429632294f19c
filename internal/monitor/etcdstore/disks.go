package etcdstore

import (
	"context"
	"fmt"
	"hash/crc32"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const (
	// disksKey holds a wire.DiskRecords. Its last element is the format version.
	disksKey = "disks/1"
	// diskChecksumKey is written with disksKey, except by release 0.2.0.
	diskChecksumKey = "disks/1/checksum"
	// diskCompactionPeriod is the number of values of disksKey after which etcd discards the earlier ones.
	diskCompactionPeriod = 64
)

// computeDiskChecksum covers writeCount, because each member compares its own count before it applies a write.
func computeDiskChecksum(value []byte, writeCount int64) string {
	return fmt.Sprintf("%d %08x", writeCount, crc32.ChecksumIEEE(value))
}

// verifyDiskRecords takes the values of disksKey and diskChecksumKey, where they exist.
func verifyDiskRecords(values, checksums []*mvccpb.KeyValue) error {
	value := &mvccpb.KeyValue{}
	if len(values) > 0 {
		value = values[0]
		if err := codec.DecodeValue(value.Value, &wire.DiskRecords{}); err != nil {
			return fmt.Errorf("read etcd key %s: %w", disksKey, err)
		}
	}
	if len(checksums) == 0 || checksums[0].ModRevision < value.ModRevision {
		return nil
	}
	if actual := computeDiskChecksum(value.Value, value.Version); actual != string(checksums[0].Value) {
		return fmt.Errorf("etcd key %s has the checksum %q, expected %q", disksKey, actual, checksums[0].Value)
	}
	return nil
}

// LoadDiskRecords implements monitor.MapStore.
func (s *Store) LoadDiskRecords(ctx context.Context) (wire.DiskRecords, error) {
	records, _, err := s.readDiskRecords(ctx)
	return records, err
}

// readDiskRecords also returns the number of times that disksKey has been written.
func (s *Store) readDiskRecords(ctx context.Context) (records wire.DiskRecords, writeCount int64, err error) {
	response, err := s.client.Get(ctx, disksKey)
	if err == nil && len(response.Kvs) > 0 {
		writeCount, err = response.Kvs[0].Version, codec.DecodeValue(response.Kvs[0].Value, &records)
	}
	if err != nil {
		return nil, 0, fmt.Errorf("read etcd key %s: %w", disksKey, err)
	}
	return records, writeCount, nil
}

// AddDiskRecords implements monitor.MapStore.
func (s *Store) AddDiskRecords(ctx context.Context, records wire.DiskRecords) error {
	for {
		saved, writeCount, err := s.readDiskRecords(ctx)
		table := wire.DiskTable{}
		if table.AddRecords(saved...); err != nil || !table.AddRecords(records...) {
			return err
		}
		value := codec.AppendValue(nil, new(table.ListRecords()))
		isUnchanged := clientv3.Compare(clientv3.Version(disksKey), "=", writeCount)
		response, err := s.client.Txn(ctx).If(isUnchanged).Then(
			clientv3.OpPut(disksKey, string(value)), clientv3.OpPut(diskChecksumKey, computeDiskChecksum(value, writeCount+1))).Commit()
		if err != nil {
			return fmt.Errorf("write etcd key %s: %w", disksKey, err)
		}
		if response.Succeeded {
			if (writeCount+1)%diskCompactionPeriod == 0 {
				s.compactHistory(ctx, response.Header.Revision)
			}
			return nil
		}
	}
}
