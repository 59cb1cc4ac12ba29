package publisher

import (
	"slices"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// relation is what the requested publications have of one version of a table.
type relation struct {
	*catalog.Table
	// columns and identity have table positions.
	columns, identity []int
	// columnListError is set if the publications disagree. As in PostgreSQL, only a change of the table in that state fails.
	columnListError error
	// filters has the published operations. The value is nil for all rows.
	filters map[catalog.Operation]expr.Expr
	// depth is greater than that of the tables that the foreign keys refer to, unless they form a cycle.
	depth uint16
	// decoders has the primary index, and the other unique ones with only the primary key, by ID.
	decoders map[uint32]*encoding.Decoder
	// rewriteTimestamp is that of a commit that has only copied the rows into new indexes, or 0. As in PostgreSQL, it is not sent.
	rewriteTimestamp uint64
	// outputs is parallel to columns. It is set when the relation is described to the client.
	outputs []types.OutputFunc
}

// relationSet has the published tables of one catalog.
type relationSet struct {
	schema *catalog.Catalog
	// publicationNames is sorted.
	publicationNames []string
	// tables has the table of each unique index, and byIndexID its relation, which is built at the first use and is nil if unpublished.
	tables    map[uint32]*catalog.Table
	byIndexID map[uint32]*relation
	depths    map[*catalog.Table]uint16
}

func newRelationSet(schema *catalog.Catalog, publicationNames []string) *relationSet {
	s := &relationSet{schema, publicationNames, map[uint32]*catalog.Table{}, map[uint32]*relation{}, map[*catalog.Table]uint16{}}
	for _, table := range schema.ListTables() {
		for _, index := range table.Indexes {
			if index.Unique || index == table.GetPrimaryIndex() {
				s.tables[index.ID] = table
			}
		}
	}
	return s
}

// findRelation returns nil unless indexID is that of a unique index of a published table.
func (s *relationSet) findRelation(indexID uint32) (*relation, error) {
	found, isKnown := s.byIndexID[indexID]
	if isKnown {
		return found, nil
	}
	var err error
	if table := s.tables[indexID]; table != nil && table.GetPrimaryIndex().ID != indexID {
		found, err = s.findRelation(table.GetPrimaryIndex().ID)
	} else if table != nil {
		found, err = s.buildRelation(s.schema.GetPublishedDefinition(table))
	}
	s.byIndexID[indexID] = found
	return found, err
}

// hasPrimaryIndex is false if s is nil.
func (s *relationSet) hasPrimaryIndex(indexID uint32) bool {
	return s != nil && s.tables[indexID] != nil && s.tables[indexID].GetPrimaryIndex().ID == indexID
}

// buildRelation returns nil unless a requested publication has an operation of the table.
func (s *relationSet) buildRelation(definition catalog.PublishedDefinition) (_ *relation, err error) {
	table := definition.Table
	r := &relation{Table: table, identity: table.ListReplicaIdentity(), filters: map[catalog.Operation]expr.Expr{}, depth: s.computeDepth(table)}
	for _, member := range definition.Memberships {
		if _, isRequested := slices.BinarySearch(s.publicationNames, member.PublicationName); !isRequested {
			continue
		}
		if r.columns != nil && !slices.Equal(r.columns, member.ListColumns(table)) {
			r.columnListError = sqlerror.Newf(pgerrcode.FeatureNotSupported, `cannot use different column lists for table "%s" in different publications`, table.GetKey())
		}
		r.columns = member.ListColumns(table)
		for _, operation := range member.Operations {
			if err := r.addFilter(operation, member.BuildFilter(table)); err != nil {
				return nil, err
			}
		}
	}
	if len(r.filters) == 0 {
		return nil, nil
	}
	return r, r.buildDecoders()
}

func (r *relation) addFilter(operation catalog.Operation, filter expr.Expr) (err error) {
	if previous, isPublished := r.filters[operation]; !isPublished || filter == nil {
		r.filters[operation] = filter
	} else if previous != nil {
		r.filters[operation], err = expr.NewOr(previous, filter)
	}
	return err
}

func (r *relation) buildDecoders() (err error) {
	r.decoders = map[uint32]*encoding.Decoder{}
	for _, index := range r.Indexes {
		positions := r.GetPrimaryIndex().ListKeyPositions()
		if index == r.GetPrimaryIndex() {
			positions = r.ListVisibleColumns()
		} else if !index.Unique {
			continue
		}
		slots := make([]encoding.ColumnSlot, len(positions))
		for i, position := range positions {
			slots[i] = encoding.ColumnSlot{Column: position, Slot: position}
		}
		if r.decoders[index.ID], err = encoding.NewDecoder(index.Layout, slots); err != nil {
			return err
		}
	}
	return nil
}

func (s *relationSet) computeDepth(table *catalog.Table) uint16 {
	depth, isVisited := s.depths[table]
	if isVisited {
		return depth
	}
	s.depths[table] = 0
	for _, key := range table.ForeignKeys {
		if parent, isFound := s.schema.GetTable(key.ParentName); isFound {
			depth = max(depth, s.computeDepth(parent)+1)
		}
	}
	s.depths[table] = depth
	return depth
}

func (r *relation) hasOperation(operation catalog.Operation) bool {
	_, hasOperation := r.filters[operation]
	return hasOperation
}

// isPublished reports whether the client gets operation for row.
func (r *relation) isPublished(evaluation *expr.Context, operation catalog.Operation, row []types.Datum) (bool, error) {
	filter, hasOperation := r.filters[operation]
	if filter == nil {
		return hasOperation, nil
	}
	result, err := filter.Eval(evaluation, row)
	return err == nil && !result.IsNull() && result.Bool(), err
}

// rowBuffer holds one decoded row at a time.
type rowBuffer struct {
	row     []types.Datum
	scratch []byte
}

func (b *rowBuffer) clearRow(r *relation) {
	b.row, b.scratch = slices.Grow(b.row[:0], len(r.Columns))[:len(r.Columns)], b.scratch[:0]
	clear(b.row)
}

// decodeEntry returns the table row of an entry of a unique index of r.
func (b *rowBuffer) decodeEntry(r *relation, key, value []byte) ([]types.Datum, error) {
	b.clearRow(r)
	return b.row, r.decoders[encoding.GetIndexID(key)].Decode(key, value, b.row, &b.scratch)
}

// decodePrimaryKey returns the deleted row with key, for which the log has no old row. It returns nil without a replica identity.
func (b *rowBuffer) decodePrimaryKey(r *relation, key []byte) ([]types.Datum, error) {
	if r.identity == nil {
		return nil, nil
	}
	if r.ListOldRowPositions() != nil {
		return nil, sqlerror.Newf(pgerrcode.ObjectNotInPrerequisiteState, `the change log lacks the replica identity of a deleted row of table "%s"`, r.GetKey()).
			WithHint("Drop the slot, and copy the tables again.")
	}
	primary := r.GetPrimaryIndex()
	key = key[encoding.IndexIDLength:]
	if primary.BucketCount > 0 {
		key = key[encoding.BucketHeaderLength:]
	}
	b.clearRow(r)
	encoding.DecodeKeyColumns(b.row, primary.Layout.KeyColumns, key, &b.scratch)
	return b.row, nil
}
