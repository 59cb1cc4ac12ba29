package ddl

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/mutation"
	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
)

const maxIndexColumnCount = 32

func checkIndexClauses(node *pg.IndexStmt) error {
	switch {
	case node.AccessMethod != catalog.OrderedMethod && node.AccessMethod != catalog.InvertedMethod:
		return sqlerror.NewUnsupported("the index method " + node.AccessMethod)
	case node.TableSpace != "":
		return sqlerror.NewUnsupported("TABLESPACE")
	}
	for _, element := range slices.Concat(node.IndexParams, node.IndexIncludingParams) {
		if err := checkCollation(element.GetIndexElem().Collation); err != nil {
			return err
		}
	}
	if node.AccessMethod == catalog.InvertedMethod {
		return checkInvertedIndexClauses(node)
	}
	return nil
}

// checkOperatorClass accepts the classes that order text by its bytes, as every index does.
func checkOperatorClass(qualifiedName []*pg.Node, columnType types.Type) error {
	if len(qualifiedName) == 0 {
		return nil
	}
	switch name := syntaxtree.ListNames(qualifiedName)[len(qualifiedName)-1]; {
	case name == catalog.GetOperatorClassName(columnType):
	case name != "text_pattern_ops" && name != "varchar_pattern_ops":
		return sqlerror.NewUnsupported("the operator class " + name)
	case !columnType.IsText():
		return newOperatorClassError(name, columnType)
	}
	return nil
}

func (s *statement) createIndex(node *pg.IndexStmt) error {
	if err := checkIndexClauses(node); err != nil {
		return err
	}
	if node.Concurrent && !s.isOnlyStatement {
		return sqlerror.New(pgerrcode.ActiveSQLTransaction, "CREATE INDEX CONCURRENTLY cannot run inside a transaction block")
	}
	table, err := s.resolveTable(node.Relation)
	if err == nil {
		err = table.CheckVerified()
	}
	if err != nil {
		return err
	}
	index, names, err := s.newIndex(table, node)
	if err != nil {
		return err
	}
	err = s.addIndex(table, index, s.chooseIndexName(table, names, "idx"), node.Options)
	if !node.IfNotExists || !sqlerror.HasCode(err, pgerrcode.DuplicateTable) {
		return err
	}
	if s.isOnlyStatement {
		s.Rollback() // Another session may have taken the name during the build.
	}
	return s.skipOrFail(err, true)
}

func (s *statement) isRelationNameTaken(table *catalog.Table, name string) bool {
	return s.schema.HasRelation(catalog.JoinName(table.Schema, name)) || table.Name == name || table.FindIndex(name) != nil
}

func (s *statement) chooseIndexName(table *catalog.Table, columnNames []string, suffix string) string {
	return ChooseName(append([]string{table.Name}, numberRepeatedNames(columnNames)...), suffix, func(name string) bool { return s.isRelationNameTaken(table, name) })
}

// defineIndex gives index its name, ID and bucket count, and returns the split keys that options ask for.
func (s *statement) defineIndex(table *catalog.Table, index *catalog.Index, defaultName string, options []*pg.Node) (splitKeys [][]byte, err error) {
	index.Name = cmp.Or(index.Name, defaultName)
	if s.isRelationNameTaken(table, index.Name) {
		return nil, newDuplicateRelationError(index.Name)
	}
	if len(index.KeyColumns)+len(index.IncludeColumns) > maxIndexColumnCount {
		return nil, sqlerror.Newf(pgerrcode.TooManyColumns, "cannot use more than %d columns in an index", maxIndexColumnCount)
	}
	if err := checkIndexTypes(table, index); err != nil {
		return nil, err
	}
	index.ID, err = s.manager.reserveID(s.ctx)
	if err != nil {
		return nil, err
	}
	if index.IsInverted {
		return nil, checkInvertedIndexOptions(options)
	}
	return s.applyIndexOptions(table, index, options)
}

func checkIndexTypes(table *catalog.Table, indexes ...*catalog.Index) error {
	for _, index := range indexes {
		for _, key := range index.KeyColumns {
			if keyType := table.GetKeyType(key); index.IsInverted {
				if err := checkInvertedKeyType(key, keyType); err != nil {
					return err
				}
			} else if keyType.CheckKeyType() != nil {
				return sqlerror.Newf(pgerrcode.UndefinedObject, `a key of index "%s" has type %s, which an index cannot order`, index.Name, keyType)
			}
		}
	}
	return nil
}

// addIndex adds index to a table that may have rows.
func (s *statement) addIndex(table *catalog.Table, index *catalog.Index, defaultName string, options []*pg.Node) error {
	if err := s.getRoles().CheckSchemaCreate(table.GetProperties()); err != nil {
		return err
	}
	if s.isOnlyStatement {
		splitKeys, err := s.defineIndex(table, index, defaultName, options)
		if err != nil {
			return err
		}
		return s.buildIndexOnline(table, index, splitKeys)
	}
	next := table.Clone()
	if err := s.addNewIndex(next, index, defaultName, options); err != nil {
		return err
	}
	s.replaceTable(table, next, false)
	if mayHaveRows, err := s.dependOnRows(next); !mayHaveRows || err != nil {
		return err
	}
	return convertDuplicateError(next, s.writeEntries(next, index))
}

// convertDuplicateError turns an error about a key of a new index of table into one about the index.
func convertDuplicateError(table *catalog.Table, err error) error {
	if duplicate, isDuplicate := errors.AsType[*kv.KeyExistsError](err); isDuplicate {
		index := table.FindIndexByID(encoding.GetIndexID(duplicate.Key))
		return newDuplicateEntryError(index, mutation.DescribeKey(table, index, duplicate.Key, duplicate.Value)+" is duplicated.")
	}
	return err
}

// writerHost implements mutation.Host for a statement that only inserts entries, and flushes them after each row.
type writerHost struct{ statement *statement }

func (h writerHost) CheckInterrupt() error { return context.Cause(h.statement.ctx) }
func (writerHost) ReserveWrites(int) error { return nil }

// writeEntries adds the entry of every row that the transaction sees to its writes.
func (s *statement) writeEntries(table *catalog.Table, index *catalog.Index) error {
	writes := s.host.GetWrites()
	writer := mutation.Writer{Sink: writes}
	writer.SetHost(writerHost{s})
	err := s.scanIndex(s.host.GetReader(), table, table.GetPrimaryIndex(), index.Layout.ListInputColumns(), keySpan{}, func(row []types.Datum) error {
		if err := writer.InsertEntry(index, row); err != nil {
			return err
		}
		return writes.FlushIfFull(s.ctx)
	})
	if err != nil {
		return err
	}
	return writes.EndStatement(s.ctx)
}

func newDuplicateEntryError(index *catalog.Index, detail string) error {
	return sqlerror.Newf(pgerrcode.UniqueViolation, `could not create unique index "%s"`, index.Name).WithDetail(detail)
}
