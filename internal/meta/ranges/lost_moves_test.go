package ranges

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/rangemap"
	"ordex.invalid/ordex.git/internal/api/storepb"
)

func TestSearchForLostMoves(t *testing.T) {
	buildKey := func(letter rune) []byte { return append(rangemap.GetIndexStart(1), byte(letter)) }
	move := &storepb.Move{Id: 1, SourceGroupId: 1, DestinationGroupId: 2, Spans: []*storepb.Span{{Start: buildKey('b'), End: buildKey('e')}}}
	// Meta assigns the keys a to e to group 1. The arrays are indexed by group ID minus one.
	for name, test := range map[string]struct {
		keys            [3]string
		hasMove         [3]bool
		laggingGroupIDs []uint32
		isOwnerOpen     bool
		minRouteVersion uint64
		hasOldStore     bool
		expectedOwners  string
	}{
		"split and moved":                {keys: [3]string{"c", "ae", "bd"}, expectedOwners: "23132"},
		"during the copy":                {keys: [3]string{"abcde", "bc"}, hasMove: [3]bool{true, true}, expectedOwners: "11111"},
		"source has finished the switch": {keys: [3]string{"ae", "bcd"}, hasMove: [3]bool{false, true}, expectedOwners: "12221"},
		"source has cancelled":           {keys: [3]string{"acde", "bc"}, hasMove: [3]bool{false, true}, expectedOwners: "11111"},
		"destination has deleted since":  {keys: [3]string{"abcde", "c"}, hasMove: [3]bool{true, false}, expectedOwners: "12221"},
		"outdated copy":                  {keys: [3]string{"bd", "abcde"}, laggingGroupIDs: []uint32{2}, expectedOwners: "11111"},
		"outdated last copy":             {keys: [3]string{"", "abcde"}, laggingGroupIDs: []uint32{1, 2}, expectedOwners: "22222"},
		"intact owner has deleted all":   {keys: [3]string{"", "abcde"}, laggingGroupIDs: []uint32{2}, isOwnerOpen: true, expectedOwners: "11111"},
		"closed owner has deleted all":   {keys: [3]string{"", "abcde"}, laggingGroupIDs: []uint32{2}, expectedOwners: "11111"},
		"closed owner has moved all":     {keys: [3]string{"", "abcde"}, laggingGroupIDs: []uint32{2}, minRouteVersion: 1, expectedOwners: "22222"},
		"store of 0.4 has moved all":     {keys: [3]string{"", "abcde"}, laggingGroupIDs: []uint32{2}, hasOldStore: true, expectedOwners: "22222"},
		"both copies are outdated":       {keys: [3]string{"bd", "abcde"}, laggingGroupIDs: []uint32{1, 2}, expectedOwners: "11111"},
		"moved and merged":               {keys: [3]string{"ae", "bcd"}, laggingGroupIDs: []uint32{1, 2}, expectedOwners: "12221"},
		"outdated and current copy":      {keys: [3]string{"", "abcde", "bd"}, laggingGroupIDs: []uint32{1, 2}, expectedOwners: "33333"},
		"moved, and copying more":        {keys: [3]string{"abcd", "bce"}, hasMove: [3]bool{true, true}, laggingGroupIDs: []uint32{1, 2}, expectedOwners: "11112"},
	} {
		search := moveSearch{
			recovery: &metapb.Recovery{LaggingGroupIds: test.laggingGroupIDs, HasOutdatedCatalog: test.hasOldStore},
			ranges:   rangemap.Map{}.Apply([]rangemap.Edit{{Start: rangemap.GetIndexStart(1), GroupID: 1}}),
			inspect: func(groupID uint32, spans ...*storepb.Span) (*storepb.InspectReply, error) {
				reply := &storepb.InspectReply{FirstKeys: make([][]byte, len(spans)), MinRouteVersion: test.minRouteVersion, HasMinRouteVersion: !test.hasOldStore}
				for index, span := range spans {
					for _, letter := range test.keys[groupID-1] {
						if reply.FirstKeys[index] == nil && (rangemap.Range{Start: span.Start, End: span.End}).Contains(buildKey(letter)) {
							reply.FirstKeys[index] = buildKey(letter)
						}
					}
				}
				if test.hasMove[groupID-1] {
					reply.UnfinishedMoves = []*storepb.Move{move}
				}
				return reply, nil
			},
		}
		groupIDs := []uint32{2, 3}
		if !test.isOwnerOpen {
			search.recovery.Survivors, groupIDs = []*metapb.Position{{GroupId: 1}}, append(groupIDs, 1)
		}
		edits, err := search.run(groupIDs)
		require.NoError(t, err, name)
		var owners []byte
		for _, letter := range "abcde" {
			owners = append(owners, '0'+byte(search.ranges.Apply(edits).GetIndex(1).FindGroup(buildKey(letter))))
		}
		assert.Equal(t, test.expectedOwners, string(owners), name)
	}
}
