package node

import (
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// surveyDisk requires that the shards are recovered.
func (n *Node) surveyDisk(request *wire.SurveyDisk) (page *wire.DiskSurvey, err error) {
	if !n.isRegistered.Load() || !n.hints.IsLoaded() {
		return nil, fmt.Errorf("%w: it is starting", wire.StatusNotReady)
	}
	page = &wire.DiskSurvey{IsUpgraded: true}
	page.IsLastPage = n.fillGroupPage(request.FirstGroup, func(index placement.GroupIndex) codec.Value {
		page.Groups = append(page.Groups, n.surveyGroup(index))
		return &page.Groups[len(page.Groups)-1]
	})
	page.AwaitsEarlierDisk, err = n.hasReplacementFile()
	return page, err
}

func (n *Node) surveyGroup(index placement.GroupIndex) wire.GroupSurvey {
	survey := wire.GroupSurvey{
		Group: index, IsSource: n.checkSource(index) == nil,
		// A hint is dropped only after replicas have its version, so the shards are read second.
		Hints: n.hints.ListRanges(index), Shards: n.shards.ListShards([]placement.GroupIndex{index}),
	}
	for _, database := range n.locks.ListDatabases(index) {
		// A chunk is freed only after a checkpoint, so the state is read last.
		log, indexedChunks := database.SummarizeLog(true), database.ListIndexedChunks()
		survey.Logs = append(survey.Logs, wire.LogSurvey{
			Ranges: log.Ranges, Chunks: log.IntactChunks, IndexedChunks: indexedChunks,
			RequiredCheckpoint: readRequiredCheckpoint(database, n.clusterMap.Load().Layout), State: database.GetLockState(),
		})
	}
	for _, key := range n.shards.ListDamagedShards(index) {
		state, _ := n.shards.GetState(key)
		survey.DamagedShards = append(survey.DamagedShards, state)
	}
	g := &n.groups[index]
	g.mutex.Lock()
	defer g.mutex.Unlock()
	survey.Floors, survey.IsWaiting = n.locks.GetFloors(index), len(g.awaitedNodes) > 0
	return survey
}
