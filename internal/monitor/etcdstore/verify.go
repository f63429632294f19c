package etcdstore

import (
	"context"
	"errors"
	"fmt"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// IsDamaged reports whether the latest read of this member's whole copy has failed its checks. The member then never
// leads. It still votes, because Raft's log has checksums of its own.
func (s *Store) IsDamaged() bool { return s.isDamaged.Load() }

// VerifyCopy updates IsDamaged. It needs no quorum. etcd's database has no checksums, and each member
// evaluates the condition of a write on its own copy, so a damaged one can skip writes without an error.
func (s *Store) VerifyCopy(ctx context.Context) {
	_, _ = s.ReadOwnMap(ctx) // A read that fails says nothing about the content.
}

// ReadOwnMap returns the map in this member's copy, or nil if there is none. It needs no quorum.
func (s *Store) ReadOwnMap(ctx context.Context) (*placement.Map, error) {
	m, _, err := s.readCopy(ctx, clientv3.WithSerializable())
	return m, err
}

// readCopy reads and checks all keys at one revision, and returns the map with its entries.
func (s *Store) readCopy(ctx context.Context, options ...clientv3.OpOption) (*placement.Map, []*mvccpb.KeyValue, error) {
	response, err := s.client.Txn(ctx).Then(
		clientv3.OpGet(versionKey, options...), clientv3.OpGet(entryPrefix, append(options, clientv3.WithPrefix())...),
		clientv3.OpGet(disksKey, options...), clientv3.OpGet(diskChecksumKey, options...),
	).Commit()
	if err != nil {
		return nil, nil, fmt.Errorf("read the map from etcd: %w", err)
	}
	getValues := func(index int) []*mvccpb.KeyValue { return response.Responses[index].GetResponseRange().GetKvs() }
	m, err := decodeMap(getValues(0), getValues(1))
	err = errors.Join(err, verifyDiskRecords(getValues(2), getValues(3)))
	wasDamaged := s.isDamaged.Swap(err != nil)
	if err == nil {
		return m, getValues(1), nil
	}
	if !wasDamaged {
		s.logger.Error("this monitor's copy of the map is damaged, so it does not lead", "error", err)
	}
	return nil, nil, err
}
