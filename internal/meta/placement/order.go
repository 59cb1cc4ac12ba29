package placement

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// shuffleWithinZones permutes the stores of each zone by a hash of their IDs. The order breaks ties in placement, and
// that of the IDs would not do: machines that register together often share a host, and a group on three of them
// has no fast replica when that host is busy (journal/measurements/full-size.md).
func shuffleWithinZones(stores []*storeState) {
	storesByZone := map[string][]*storeState{}
	for _, store := range slices.SortedFunc(slices.Values(stores), compareHashes) {
		storesByZone[store.Zone] = append(storesByZone[store.Zone], store)
	}
	for index, store := range stores {
		stores[index] = storesByZone[store.Zone][0]
		storesByZone[store.Zone] = storesByZone[store.Zone][1:]
	}
}

func compareHashes(a, b *storeState) int { return cmp.Compare(hashID(a.ID), hashID(b.ID)) }

func hashID(id uint32) uint64 { return xxhash.Sum64(binary.LittleEndian.AppendUint32(nil, id)) }
