package migrate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
)

const (
	// fencedOptionsQuery takes the name of the fence, and gives the fencedOptions of each sequence by its OID.
	fencedOptionsQuery = `SELECT coalesce(json_object_agg(seqrelid, json_build_object('Increment', seqincrement, 'Min', seqmin, 'Max', seqmax, 'Cycles', seqcycle, 'FencedStart', fenced_start,
		'OriginalIncrement', increment, 'OriginalMin', min, 'OriginalMax', max, 'OriginalStart', start)), '{}') FROM %s.originals JOIN pg_sequence ON seqrelid = id`
	// ownedSequencesQuery takes the names of sequences, and gives the OID of each, or 0 unless the role owns it.
	ownedSequencesQuery = `SELECT CASE WHEN pg_has_role(relowner, 'USAGE') THEN c.oid ELSE 0 END
		FROM unnest($1::text[]) WITH ORDINALITY sequences (name, index) JOIN pg_class c ON c.oid = name::regclass ORDER BY index`
	// columnValueTemplateQuery takes a sequence, a value, and tables. For each of their columns that uses the sequence, it gives the table, and a query whether that may have the value.
	columnValueTemplateQuery = `SELECT ARRAY[attrelid::regclass::text, format(CASE WHEN atttypid = ANY ('{int2, int4, int8}'::regtype[]) THEN 'SELECT EXISTS (SELECT FROM %s WHERE %I = %s)' ELSE 'SELECT true' END,
			attrelid::regclass, attname, $2::bigint)]
		FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
		WHERE pg_has_role(relowner, 'USAGE') AND NOT row_security_active(c.oid)
			AND EXISTS (SELECT FROM unnest($3::text[]) name WHERE to_regclass(name) = c.oid) AND (attrelid, attnum) IN (
			SELECT refobjid, refobjsubid FROM pg_depend WHERE classid = 'pg_class'::regclass AND refclassid = classid AND objid = $1 AND deptype = 'i'
			UNION SELECT adrelid, adnum FROM pg_depend JOIN pg_attrdef d ON d.oid = objid WHERE classid = 'pg_attrdef'::regclass AND refclassid = 'pg_class'::regclass AND refobjid = $1)`
	// isValueReachedQuery takes the name of a sequence, and then that name and a value. It tells whether the next value of the sequence follows that one.
	isValueReachedQuery = `SELECT CASE WHEN last_value = $2::bigint THEN is_called ELSE (last_value > $2::bigint) = (seqincrement > 0) END
		FROM %s, pg_sequence WHERE seqrelid = $1::text::regclass`
)

// fencedOptions has the present options of a fenced sequence, and its row of originals.
type fencedOptions struct {
	Increment, Min, Max, FencedStart                           int64
	Cycles                                                     bool
	OriginalIncrement, OriginalMin, OriginalMax, OriginalStart *int64
}

// isFenceValue reports whether planFence has set value, or lets the sequence reach it.
func (o fencedOptions) isFenceValue(value int64) bool {
	switch {
	case o.OriginalMin != nil:
		return value >= o.FencedStart && (value < o.FencedStart/2 || o.Min == o.FencedStart && value < *o.OriginalMin)
	case o.OriginalMax != nil:
		return value <= o.FencedStart && (value > o.FencedStart/2 || o.Max == o.FencedStart && value > *o.OriginalMax)
	}
	return value == o.FencedStart
}

// isEffective is false once a setval or an ALTER SEQUENCE has undone planFence.
func (o fencedOptions) isEffective(value sequenceValue) bool {
	hasFenceIncrement := o.Increment == math.MaxInt64 || o.Increment == math.MinInt64
	if o.OriginalIncrement == nil {
		hasFenceIncrement = (o.Increment > 0) == (o.OriginalMin != nil)
	}
	return hasFenceIncrement && o.isFenceValue(value.lastValue) && (o.OriginalStart != nil || value.isCalled && !o.Cycles)
}

// unfencedSequence is in both databases, and can give values of the target in the source.
type unfencedSequence struct {
	oid                    uint32
	sourceName, targetName string
	value                  sequenceValue
	// wasFenced is set if it has a row of originals, and hasFenceValue if it also has a value of that fence.
	wasFenced, hasFenceValue bool
}

// listUnfencedSequences returns those that the role owns, and whether the fence of sequences exists.
func (s *session) listUnfencedSequences(ctx context.Context) (sequences []unfencedSequence, hasFence bool, err error) {
	hasFence, fenceError := s.hasSequenceFence(ctx)
	pairs, err := s.listSequences(ctx)
	var optionsByOID map[uint32]fencedOptions
	if err = cmp.Or(fenceError, err); hasFence && err == nil {
		optionsByOID, err = queryValue[map[uint32]fencedOptions](ctx, s.source, fmt.Sprintf(fencedOptionsQuery, s.getSequenceFenceName()))
	}
	if err != nil {
		return nil, false, err
	}
	oids, err := queryValues[uint32](ctx, s.source, ownedSequencesQuery, pairs.sourceNames)
	if err != nil {
		return nil, false, err
	}
	var names []string
	for index, oid := range oids {
		if oid != 0 {
			sequences = append(sequences, unfencedSequence{oid: oid, sourceName: pairs.sourceNames[index], targetName: pairs.targetNames[index]})
			names = append(names, pairs.sourceNames[index])
		}
	}
	values, err := readSequences(ctx, s.source, names)
	for index, value := range values {
		options, wasFenced := optionsByOID[sequences[index].oid]
		sequences[index].value, sequences[index].wasFenced, sequences[index].hasFenceValue = value, wasFenced, wasFenced && options.isFenceValue(value.lastValue)
	}
	return slices.DeleteFunc(sequences, func(q unfencedSequence) bool { return q.wasFenced && optionsByOID[q.oid].isEffective(q.value) }), hasFence, err
}

// sequenceUses describes the sequences that may have given values of the target in the source since the cutover.
// The state after a nextval can equal that after a setval, so only some are certain.
type sequenceUses struct {
	certain, possible []string
	// isSourceAhead is set if the target has not reached the value of a possible one.
	isSourceAhead bool
}

func (s *session) listSequenceUses(ctx context.Context) (uses sequenceUses, err error) {
	sequences, hasFence, err := s.listUnfencedSequences(ctx)
	if err != nil || len(sequences) == 0 {
		return uses, err
	}
	// Any role can create a table in the source that uses a sequence, and a query of that table can run the role's functions.
	tableNames, err := s.listSharedTableNames(ctx)
	if err != nil {
		return uses, err
	}
	for _, q := range sequences {
		// Until the first fence, a migrated sequence has the values from before the cutover.
		if !q.value.isCalled || q.hasFenceValue || !hasFence && slices.ContainsFunc(s.objects, func(o *object) bool { return o.isSequence() && o.Name == q.sourceName }) {
			continue
		}
		// Only nextval raises log_cnt.
		isCertain, err := queryValue[bool](ctx, s.source, "SELECT log_cnt > 0 FROM "+q.sourceName)
		isInColumn := false
		if err == nil {
			isInColumn, err = s.isValueInColumn(ctx, q, tableNames, isCertain)
		}
		switch description := fmt.Sprintf("%s (up to %d)", q.sourceName, q.value.lastValue); {
		case err != nil:
			return uses, err
		case isInColumn:
		case isCertain:
			uses.certain = append(uses.certain, description)
		default:
			isReached, err := queryValue[bool](ctx, s.target, fmt.Sprintf(isValueReachedQuery, q.targetName), q.targetName, q.value.lastValue)
			if err != nil {
				return uses, err
			}
			uses.possible, uses.isSourceAhead = append(uses.possible, description), uses.isSourceAhead || !isReached
		}
	}
	return uses, nil
}

// isValueInColumn reports whether the value of q is in a row of tableNames, which their comparison covers: after a setval to the
// highest key, or an insert into a later table. The migrated tables refuse inserts, so no row of theirs explains a nextval.
func (s *session) isValueInColumn(ctx context.Context, q unfencedSequence, tableNames []string, isAfterNextval bool) (isFound bool, err error) {
	if isAfterNextval {
		migratedNames := s.listMemberNames()
		tableNames = slices.DeleteFunc(slices.Clone(tableNames), func(name string) bool { return slices.Contains(migratedNames, name) })
	}
	queries, err := queryValues[[]string](ctx, s.source, columnValueTemplateQuery, q.oid, q.value.lastValue, tableNames)
	for index := 0; index < len(queries) && !isFound && err == nil; index++ {
		isFound, err = queryTableValue[bool](ctx, s.source, queries[index][0], "boolean", queries[index][1])
	}
	return isFound, err
}

// describe returns "" if there are none.
func (u sequenceUses) describe() string {
	var parts []string
	if u.certain != nil {
		parts = append(parts, "has given values of "+strings.Join(u.certain, ", "))
	}
	if u.possible != nil {
		parts = append(parts, "has given or been set to values of "+strings.Join(u.possible, ", "))
	}
	if parts == nil {
		return ""
	}
	description := "since the cutover, the source " + strings.Join(parts, ", and ") + ". Ordex can give the same: look for duplicates"
	if u.certain != nil || u.isSourceAhead {
		description += ", and advance its sequences past them"
	}
	return description
}

// checkSequencesUnused fails until a repeated cutover has fenced the sequences of listSequenceUses. With acceptsReachedValues, it only
// returns a warning if each may just have been set, to a value that the target has reached, so that a failback moves none backwards.
func (s *session) checkSequencesUnused(ctx context.Context, acceptsReachedValues bool) (warning string, err error) {
	if exists, err := s.hasSchema(ctx, s.getFenceName()); !exists || s.state.phase != phaseFinished {
		return "", err
	}
	uses, err := s.listSequenceUses(ctx)
	if errors.Is(err, errUntrustedSchema) || hasCode(err, pgerrcode.InsufficientPrivilege) {
		s.reportProgress("Only the role of the cutover can check the source's sequences: %s", getMessage(err))
		return "", nil
	}
	description := uses.describe()
	if err != nil || description == "" || acceptsReachedValues && uses.certain == nil && !uses.isSourceAhead {
		return description, err
	}
	return "", errors.New(description + ". Then repeat 'ordex migrate cutover', which stops them in the source, and this command. Ordex remains usable")
}
