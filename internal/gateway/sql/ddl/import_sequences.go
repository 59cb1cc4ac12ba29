package ddl

import (
	"ordex.invalid/ordex.git/internal/api/bulkpb"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/sequence"
)

// mergeColumnMaximums maps the position of each integer column that has a value to its highest one.
func mergeColumnMaximums(parts []*bulkpb.Part) map[int]int64 {
	maximums := map[int]int64{}
	for _, part := range parts {
		for position, maximum := range part.ColumnMaximums {
			raiseMaximum(maximums, int(position), maximum)
		}
	}
	return maximums
}

func raiseMaximum[Key comparable](maximums map[Key]int64, key Key, value int64) {
	if maximum, found := maximums[key]; !found || value > maximum {
		maximums[key] = value
	}
}

// advanceIdentities makes the ascending identity and serial columns of table continue after maximums.
func (s *statement) advanceIdentities(table *catalog.Table, maximums map[int]int64) error {
	for position, maximum := range maximums {
		column := &table.Columns[position]
		if column.Identity == catalog.IdentityNone || column.Sequence.Increment < 0 || maximum < column.Sequence.First {
			continue
		}
		unreserved, err := sequence.GetFirstUnreservedValue(s.ctx, s.manager.client, column.Sequence)
		if err != nil {
			return err
		}
		nextValue := sequence.Advance(roundDownToSequence(&column.Sequence, maximum), column.Sequence.Increment, 1)
		if err := s.restartSequence(column, max(unreserved, nextValue)); err != nil {
			return err
		}
	}
	return nil
}

// roundDownToSequence returns the highest value of an ascending sequence up to limit, which is at least its First.
func roundDownToSequence(ascending *catalog.Sequence, limit int64) int64 {
	return limit - int64(uint64(limit-ascending.First)%uint64(ascending.Increment))
}

// advanceStandaloneSequences returns the changes that make ascending sequences outside table continue after maximums.
func (s *statement) advanceStandaloneSequences(table *catalog.Table, maximums map[int]int64) (changes []*metapb.TableChange, err error) {
	for id, maximum := range s.groupMaximumsBySequence(table, maximums) {
		current := s.schema.GetObject(id)
		if current.IsInTable || current.Sequence.Increment < 0 {
			continue
		}
		next := current.Clone()
		if err := s.replaceCounter(next.Sequence); err != nil {
			return nil, err
		}
		if maximum < next.Sequence.First {
			// The sequence stays unchanged, so its concurrent use by other tables must not fail the commit.
			delete(s.retiredCounters, current.Sequence.GetCounterName())
			continue
		}
		_, upperBound := next.Sequence.GetBounds()
		next.Sequence.First, next.Sequence.SkipsFirst = roundDownToSequence(next.Sequence, min(maximum, upperBound)), true
		change, err := objectChange{committed: current, working: next}.encode()
		if err != nil {
			return nil, err
		}
		changes = append(changes, change)
	}
	return changes, nil
}

// groupMaximumsBySequence maps a sequence ID to the maximum of the columns that own the sequence, or default to its nextval.
func (s *statement) groupMaximumsBySequence(table *catalog.Table, maximums map[int]int64) map[uint32]int64 {
	maximumsByID := map[uint32]int64{}
	for _, owned := range s.listOwnedSequences(table) {
		_, position := s.schema.FindOwningColumn(owned)
		if maximum, found := maximums[position]; found {
			maximumsByID[owned.ID] = maximum
		}
	}
	for position, maximum := range maximums {
		column := &table.Columns[position]
		for _, dependency := range column.DefaultDependencies {
			if column.Default == catalog.FormatNextValueCall(dependency.Name) {
				raiseMaximum(maximumsByID, dependency.ID, maximum)
			}
		}
	}
	return maximumsByID
}
