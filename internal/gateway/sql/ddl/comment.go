package ddl

import (
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
)

// maxCommentBytes bounds a comment, since every gateway holds the whole catalog.
const maxCommentBytes = 16 << 10

func (s *statement) setComment(node *pg.CommentStmt) error {
	if len(node.Comment) > maxCommentBytes {
		return sqlerror.Newf(pgerrcode.ProgramLimitExceeded, "the comment has %d bytes, but can have at most %d", len(node.Comment), maxCommentBytes)
	}
	if node.Objtype == pg.ObjectType_OBJECT_EXTENSION {
		return checkExtension(node.Object.GetString_().GetSval())
	}
	entry, partName, err := s.resolveCommentedEntry(node)
	if err != nil {
		return err
	}
	next := catalog.CloneEntry(entry)
	comment := &next.GetProperties().Comment
	switch table, _ := next.(*catalog.Table); node.Objtype {
	case pg.ObjectType_OBJECT_COLUMN:
		comment, err = findColumnComment(next, partName)
	case pg.ObjectType_OBJECT_INDEX, pg.ObjectType_OBJECT_TABCONSTRAINT:
		if index := table.FindIndex(partName); index != nil && (node.Objtype == pg.ObjectType_OBJECT_INDEX || isKeyConstraint(table, index)) {
			s.setIndexComment(index, node)
			s.replaceEntry(entry, next)
			return nil
		}
		comment, err = findConstraintComment(table, partName)
	}
	if err != nil {
		return err
	}
	*comment = node.Comment
	s.replaceEntry(entry, next)
	return nil
}

// resolveCommentedEntry also returns the name of the column, index or constraint, if the comment is on one.
func (s *statement) resolveCommentedEntry(node *pg.CommentStmt) (entry catalog.Entry, partName string, err error) {
	if kind, isEntry := entryKinds[node.Objtype]; isEntry {
		entry, err = s.resolveEntry(kind, node.Object)
		return entry, "", err
	}
	switch names := node.Object.GetList().GetItems(); node.Objtype {
	case pg.ObjectType_OBJECT_INDEX:
		entry, _, err = s.requireIndex(node.Object)
	case pg.ObjectType_OBJECT_COLUMN:
		entry, err = s.resolveAlteredEntry(pg.ObjectType_OBJECT_TABLE, pg.MakeListNode(names[:len(names)-1]))
	case pg.ObjectType_OBJECT_TABCONSTRAINT:
		entry, err = s.resolveEntry(catalog.KindTable, pg.MakeListNode(names[:len(names)-1]))
	default:
		return nil, "", sqlerror.NewUnsupported("COMMENT ON " + syntaxtree.FormatEnumName(node.Objtype.String(), "OBJECT_"))
	}
	names := syntaxtree.ListNames(node.Object.GetList().Items)
	return entry, names[len(names)-1], err
}

func findColumnComment(entry catalog.Entry, name string) (*string, error) {
	position := slices.Index(catalog.ListColumnNames(entry), name)
	if position < 0 {
		return nil, sqlerror.Newf(pgerrcode.UndefinedColumn, `column "%s" of relation "%s" does not exist`, name, entry.GetName())
	}
	return &catalog.GetColumns(entry)[position].Comment, nil
}

// isKeyConstraint reports whether the name of index denotes a constraint. A CHECK or foreign key may share it with a plain index.
func isKeyConstraint(table *catalog.Table, index *catalog.Index) bool {
	return index.IsConstraint || table.FindCheck(index.Name) == nil && table.FindForeignKey(index.Name) == nil
}

// setIndexComment sets the comment of index or of its constraint.
func (s *statement) setIndexComment(index *catalog.Index, node *pg.CommentStmt) {
	switch {
	case !index.IsConstraint:
		index.SetComments(node.Comment, node.Comment)
	case node.Objtype == pg.ObjectType_OBJECT_INDEX:
		index.SetComments(node.Comment, index.GetConstraintComment())
	default:
		index.SetComments(index.Comment, node.Comment)
	}
}

func findConstraintComment(table *catalog.Table, name string) (*string, error) {
	switch check, key := table.FindCheck(name), table.FindForeignKey(name); {
	case check != nil:
		return &check.Comment, nil
	case key != nil:
		return &key.Comment, nil
	}
	return nil, newUndefinedConstraintError(table, name)
}
