package shardstore

import (
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// PredictRequests returns up to maxCount requests that follow request, which page has answered, if each further page has as many
// blocks. It returns none unless request asks for every block, because the length of any other page depends on its content.
func PredictRequests(layout placement.Layout, request *wire.ReadChanges, page *wire.ChangePage, maxCount int) (requests []*wire.ReadChanges) {
	if request.Since > 0 || len(request.KnownDigests) > 0 || page.NextBlock <= request.FirstBlock {
		return nil
	}
	geometry := shard{key: Key{request.Name, request.Shard}, layout: layout}
	next, end := geometry.countSlots(page.NextBlock), geometry.countSlots(page.State.BlockCount)
	for stride := next - geometry.countSlots(request.FirstBlock); stride > 0 && next < end && len(requests) < maxCount; next += stride {
		requests = append(requests, &wire.ReadChanges{Name: request.Name, Shard: request.Shard, FirstBlock: geometry.getBlockIndex(next)})
	}
	return requests
}
