package catchup

import (
	"cmp"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// This file counts the slots of a group (see placement.Group) that a catch-up has read. A slot is read if the catch-up has
// all that its members have acknowledged. Row.SourceCount slots intersect every quorum, and remain after the loss of any host.

// countReadSlots returns the number of slots that sources, which SelectSources has returned for answers, cover together with Self.
func (q *Quorum) countReadSlots(answers Answers, sources []placement.NodeID) (count int) {
	for _, member := range q.Row.Members {
		if slices.Contains(sources, member.Node) {
			count++
		}
	}
	// Only a removal makes a voter catch up. Its process has run throughout, so its disk is not old.
	if self, _ := q.Row.FindMember(q.Self); q.CatchUpGeneration >= self.Joined {
		count++
	}
	if q.isChangingSlotRead(answers, sources) {
		count++
	}
	return count
}

// hasFiveSlots reports whether every quorum has had three members, also while the changing slot was vacant.
func (q *Quorum) hasFiveSlots() bool {
	return q.Row.SourceCount == placement.CountCatchUpSources(placement.MaxMemberCount)
}

// readsFormerMembers reports whether Row.Replaced can stand for the changing slot. Otherwise only a new member that has caught up does.
// After a removal from four members, two of the other three are a quorum, so the vacant slot proves nothing.
func (q *Quorum) readsFormerMembers() bool {
	return q.isNewMember() || q.Row.IsRemoval() && q.Row.ListsAllReplaced && q.hasFiveSlots()
}

// isChangingSlotRead reports whether each node that has had the changing slot is a source, or has never voted.
func (q *Quorum) isChangingSlotRead(answers Answers, sources []placement.NodeID) bool {
	if !q.readsFormerMembers() {
		return false
	}
	if q.isNewMember() {
		// An own copy may be old, so it counts only if every other one has been read.
		if candidates, _ := q.ListCandidates(); len(candidates) >= len(q.Row.Members) && len(q.listUnknown(answers)) == 0 && q.HasOwnCopy() {
			return true
		}
		if !q.hasOwnAcknowledgements() {
			return false
		}
	}
	copyCount := 0
	for _, former := range q.Row.Replaced {
		if slices.Contains(sources, former.Node) {
			copyCount++
		} else if answers[former.Node] != Blank || !q.hasRunSince(former.Node, former.Joined) {
			return false
		}
	}
	// An incomplete list still ends with the predecessor of a new member.
	if !q.Row.ListsAllReplaced && (len(q.Row.Replaced) > 1 || copyCount < len(q.Row.Replaced)) {
		return false
	}
	// If the slot has never had a voter, a group of four may have committed as one of three, on two members.
	return copyCount > 0 || q.Row.EarlierJoined != 0 && q.isOwnCopyCompleteSince(q.Row.EarlierJoined) || q.hasFiveSlots()
}

// hasOwnAcknowledgements reports whether the disk of Self, a new member, has all that Self has acknowledged in the changing slot.
// Unless the row excludes it, an earlier process may have voted, and then lost its disk.
func (q *Quorum) hasOwnAcknowledgements() bool {
	if self, _ := q.Row.FindMember(q.Self); q.Row.HasNeverVoted(self) {
		return true
	}
	firstJoined := cmp.Or(q.Row.EarlierJoined, q.Row.ChangeGeneration)
	return q.isOwnCopyCompleteSince(firstJoined) || q.hasRunSince(q.Self, firstJoined)
}

// isOwnCopyCompleteSince reports whether Self has caught up at generation or later, and has lost nothing since.
// A process with a proven disk equals a predecessor that has only paused.
func (q *Quorum) isOwnCopyCompleteSince(generation uint64) bool {
	return q.CatchUpGeneration >= generation || q.ProvenGeneration >= generation && q.HasOwnCopy()
}

// hasRunSince reports whether node has had only one process since generation.
func (q *Quorum) hasRunSince(node placement.NodeID, generation uint64) bool {
	return q.Map.GetNode(node).BootVersion <= generation
}
