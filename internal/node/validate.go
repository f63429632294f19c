package node

import (
	"cmp"
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/node/acceptor"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// validateRequest checks the fields that a node stores or indexes with. Other tenants depend on
// them too, because one lock object that cannot be listed or copied stops its whole group.
func validateRequest(layout placement.Layout, request wire.Message) error {
	if routed, hasRoute := request.(interface{ GetRoute() *wire.Route }); hasRoute {
		if _, err := acceptor.ResolveGroup(layout, routed.GetRoute()); err != nil {
			return err
		}
	}
	if err := validateFields(layout, request); err != nil {
		return fmt.Errorf("%w: %T: %w", wire.StatusInvalid, request, err)
	}
	return nil
}

func validateFields(layout placement.Layout, request wire.Message) (err error) {
	switch request := request.(type) {
	case *wire.Append:
		for index := 0; index < len(request.Records) && err == nil; index++ {
			err = validateRecord(layout, &request.Records[index])
		}
	case *wire.Renew:
		for index := 0; index < len(request.Claims) && err == nil; index++ {
			err = validateRanks(request.Claims[index].Epoch)
		}
	case *wire.Acquire:
		return validateRanks(request.Epoch)
	case *wire.Seal:
		return validateRanks(request.Epoch)
	case *wire.FenceShard:
		return validateRanks(request.Epoch)
	case *wire.WriteChunk:
		return validateRanks(request.Epoch, request.ID.LSN)
	case *wire.WriteShard:
		return validatePart(request)
	case *wire.WriteHint:
		return validatePart(&request.WriteShard)
	case *wire.TrimLog:
		return validatePosition(layout, request.Name, request.Position)
	case *wire.ConfirmRecord:
		return cmp.Or(validateRanks(request.Epoch), validatePosition(layout, request.Name, request.Position))
	case *wire.SetCheckpoint:
		checkpoint := &request.Checkpoint
		if count := len(checkpoint.Ownerships); count > wire.MaxOwnershipCount {
			return fmt.Errorf("the checkpoint has %d ownerships, expected at most %d", count, wire.MaxOwnershipCount)
		}
		if checkpoint.Origin != "" {
			err = wire.ValidateName(checkpoint.Origin)
		}
		return cmp.Or(err, validateRanks(request.Epoch), validateRanks(checkpoint.ShardVersions...), validatePosition(layout, request.Name, checkpoint.Position))
	}
	return err
}

func validateRanks(ranks ...uint64) error {
	for _, rank := range ranks {
		if rank > placement.MaxRank {
			return fmt.Errorf("an epoch or LSN is %d, expected at most %d", rank, uint64(placement.MaxRank))
		}
	}
	return nil
}

func validateSize(size uint64) error {
	if size > placement.MaxDatabaseSize {
		return fmt.Errorf("the size is %d bytes, expected at most %d", size, uint64(placement.MaxDatabaseSize))
	}
	return nil
}

func validatePosition(layout placement.Layout, name string, position wire.Position) error {
	if uint32(position.Next) > layout.GroupCount {
		return fmt.Errorf("the next log group of %q is %d, with %d groups", name, position.Next, layout.GroupCount)
	}
	return cmp.Or(validateRanks(position.LSN), validateSize(position.Size))
}

func validateRecord(layout placement.Layout, request *wire.GuardedRecord) (err error) {
	record := &request.Record
	if wire.GetRecordKind(record.Payload) == wire.RecordOrigin {
		err = wire.ValidateName(string(record.Payload[1:]))
	}
	if record.IsSuspended && (request.Group != placement.HomeGroup || record.Next != placement.HomeGroup || !record.Exists) {
		return fmt.Errorf("the suspended record at LSN %d is in log group %d before %d, expected an existing database at home", record.LSN, request.Group, record.Next)
	}
	return cmp.Or(err, validateRanks(request.Epoch), validatePosition(layout, request.Name, record.Position), validateSize(wire.DecodeBulkLoadIntent(record.Payload)))
}

func validatePart(request *wire.WriteShard) (err error) {
	part := &request.Part
	switch {
	case part.BlockCount > placement.CountBlocks(placement.MaxDatabaseSize):
		err = fmt.Errorf("the block count is %d, expected at most %d", part.BlockCount, placement.CountBlocks(placement.MaxDatabaseSize))
	case part.Source.Name != "":
		err = wire.ValidateShardName(part.Source.Name)
	}
	return cmp.Or(err, validateRanks(request.Epoch, part.Base, part.Target))
}
