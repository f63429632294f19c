package catchup

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// createQuorum returns the rule for node 1, which has restarted in a group of nodes 1 to 5, after the changes. Each node has its own host.
func createQuorum(changes ...func(*Quorum)) *Quorum {
	q := &Quorum{Map: &placement.Map{}, Row: &placement.Group{SourceCount: 3}, Self: 1, HasOwnCopy: func() bool { return false }}
	for id := placement.NodeID(1); id <= 7; id++ {
		q.Map.Nodes = append(q.Map.Nodes, placement.Node{ID: id, IsUp: true, HostLabel: id.GetName()})
		if id <= placement.MaxMemberCount {
			q.Row.Members = append(q.Row.Members, placement.Member{Node: id, Joined: 1})
		}
	}
	for _, change := range changes {
		change(q)
	}
	return q
}

// replaceMember makes node 1 the successor of node 6, and in a second call also of node 7.
func replaceMember(q *Quorum) {
	q.Row.Members[0].Joined, q.Row.ChangeGeneration, q.Row.ListsAllReplaced = 9, 9, true
	q.Row.Replaced = append(q.Row.Replaced, placement.Member{Node: placement.NodeID(6 + len(q.Row.Replaced)), Joined: 1})
}

func shareHostWithNode2(q *Quorum) { q.Map.GetNode(2).HostLabel = q.Map.GetNode(1).HostLabel }
func stopNode5(q *Quorum)          { q.Map.GetNode(5).IsUp = false }
func stopNode6(q *Quorum)          { q.Map.GetNode(6).IsUp = false }
func keepOwnCopy(q *Quorum)        { q.HasOwnCopy = func() bool { return true } }

// parseAnswers reads one character for each node from 2 on: the initial of its Answer, or '.' for Pending.
func parseAnswers(initials string) Answers {
	answers := Answers{}
	for index, initial := range initials {
		answers[placement.NodeID(index+2)] = map[rune]Answer{'V': Voter, 'R': Restarted, 'B': Blank, 'N': NotReady, 'F': Failed}[initial]
	}
	return answers
}

func TestQuorum(t *testing.T) {
	type decision struct {
		sources       string
		requiredCount int
		awaitsAnswer  bool
	}
	for name, test := range map[string]struct {
		quorum   *Quorum
		answers  string
		expected decision
	}{
		"no answer":                     {createQuorum(), "....", decision{"[]", 3, true}},
		"three of four":                 {createQuorum(), "V.VV", decision{"[2 4 5]", 3, false}},
		"power loss":                    {createQuorum(), "RRR.", decision{"[2 3 4]", 3, false}},
		"blank member":                  {createQuorum(), "VVB.", decision{"[2 3]", 3, true}},
		"own copy after a restart":      {createQuorum(keepOwnCopy), "VVBB", decision{"[2 3]", 3, false}},
		"not ready, last node up":       {createQuorum(), "VVN.", decision{"[2 3]", 3, true}},
		"not ready, last node down":     {createQuorum(stopNode5), "VVN.", decision{"[2 3]", 3, false}},
		"failure, last node down":       {createQuorum(stopNode5), "VVF.", decision{"[2 3]", 3, true}},
		"same host, restarted":          {createQuorum(shareHostWithNode2), "RVV.", decision{"[3 4]", 3, true}},
		"same host, voter":              {createQuorum(shareHostWithNode2), "VRR.", decision{"[2 3 4]", 3, false}},
		"same host, all answered":       {createQuorum(shareHostWithNode2), "RVVB", decision{"[2 3 4]", 3, false}},
		"same host, last node down":     {createQuorum(shareHostWithNode2, stopNode5), "RVV.", decision{"[2 3 4]", 3, false}},
		"swap, three voters":            {createQuorum(replaceMember), "VVV..", decision{"[2 3 4]", 3, false}},
		"swap, three copies":            {createQuorum(replaceMember), "VVR..", decision{"[2 3]", 3, true}},
		"swap, four copies":             {createQuorum(replaceMember), "VVR.R", decision{"[2 3 4 6]", 3, false}},
		"swap, four copies, same host":  {createQuorum(replaceMember, shareHostWithNode2), "RVV.R", decision{"[3 4]", 3, true}},
		"swap, predecessor down":        {createQuorum(replaceMember, stopNode6), "VVRF", decision{"[2 3]", 3, false}},
		"swap, all answered":            {createQuorum(replaceMember), "VRBBR", decision{"[2 3 6]", 3, false}},
		"swap back":                     {createQuorum(replaceMember, keepOwnCopy), "VVBBB", decision{"[2 3]", 2, false}},
		"swap back, one failure":        {createQuorum(replaceMember, keepOwnCopy), "VVBBF", decision{"[2 3]", 3, false}},
		"two swaps, five copies":        {createQuorum(replaceMember, replaceMember), "VRR.RR", decision{"[2]", 3, true}},
		"two predecessors count as one": {createQuorum(replaceMember, replaceMember), "VBBBRR", decision{"[2 6 7]", 4, false}},
	} {
		t.Run(name, func(t *testing.T) {
			q, answers := test.quorum, parseAnswers(test.answers)
			require.Equal(t, test.expected, decision{fmt.Sprint(q.SelectSources(answers)), q.CountRequiredSources(answers), q.AwaitsAnswer(answers, false)})
		})
	}
}

func TestQuorumAwaitsAllAnswersOnRequest(t *testing.T) {
	require.True(t, createQuorum().AwaitsAnswer(parseAnswers("VVV."), true))
	require.False(t, createQuorum().AwaitsAnswer(parseAnswers("VVVF"), true))
}

func TestCountMissingVoters(t *testing.T) {
	for _, test := range []struct{ memberCount, sourceCount, voterCount, expected int }{
		{5, 3, 2, 1}, {5, 3, 4, 0}, {3, 2, 0, 2}, {4, 3, 2, 1}, {5, 2, 2, 1},
	} {
		row := &placement.Group{Members: make([]placement.Member, test.memberCount), SourceCount: uint8(test.sourceCount)}
		require.Equal(t, test.expected, CountMissingVoters(row, test.voterCount), "%+v", test)
	}
}

func TestCopiesWithoutCorruptOnes(t *testing.T) {
	for _, test := range []struct {
		copies         Copies
		corruptIndexes []int
		expected       bool
	}{
		{Copies{3, 3, false}, []int{1}, true},
		{Copies{3, 3, false}, []int{LocalIndex, 1}, false},
		{Copies{3, 3, true}, nil, true},
		{Copies{3, 3, true}, []int{LocalIndex}, true},
		{Copies{3, 3, true}, []int{1}, false},
		{Copies{4, 3, true}, []int{1}, true},
	} {
		require.Equal(t, test.expected, test.copies.IsSufficientWithout(test.corruptIndexes), "%+v", test)
	}
}

func TestResumption(t *testing.T) {
	proveCopy := func(q *Quorum) { q.HasProvenCopy = true }
	for name, test := range map[string]struct {
		quorum                  *Quorum
		answers                 string
		canResume, awaitsAnswer bool
	}{
		"no proof":                {createQuorum(), "VVFF", false, false},
		"two failures":            {createQuorum(proveCopy), "VRFF", true, false},
		"one source":              {createQuorum(proveCopy), "VBFF", false, false},
		"pending node is up":      {createQuorum(proveCopy), "VVF.", true, true},
		"pending node is down":    {createQuorum(proveCopy, stopNode5), "VVF.", true, false},
		"third source is unready": {createQuorum(proveCopy), "VVNF", false, false},
	} {
		require.Equal(t, test.canResume, test.quorum.CanResume(parseAnswers(test.answers)), name)
		require.Equal(t, test.awaitsAnswer, test.quorum.AwaitsAnswer(parseAnswers(test.answers), false), name)
	}
}
