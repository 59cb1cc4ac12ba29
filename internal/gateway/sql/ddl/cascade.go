package ddl

import (
	"cmp"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

const maxReportedCascadeCount = 100

// checkCascade precedes the drop of the described dependent of a dropped or changed entry.
func (s *statement) checkCascade(required catalog.Entry, dependent string, behavior pg.DropBehavior) error {
	description := catalog.DescribeEntry(required)
	if required.GetKind() == catalog.KindTable && s.schema.GetEntry(required.GetID()) != nil {
		description = "a column of " + description
	}
	return s.checkDescribedCascade(description, dependent, behavior)
}

func (s *statement) checkDescribedCascade(description, dependent string, behavior pg.DropBehavior) error {
	if behavior != pg.DropBehavior_DROP_CASCADE {
		return sqlerror.Newf(pgerrcode.DependentObjectsStillExist, "cannot drop %s because other objects depend on it", description).
			WithDetail(dependent + " depends on " + description).WithHint("Use DROP ... CASCADE to drop the dependent objects too.")
	}
	s.cascades = append(s.cascades, dependent)
	return nil
}

// dropDependents follows the drop of anything that the catalog before had. It drops what needed that, and what
// needed those in turn, or fails unless the statement has CASCADE.
func (s *statement) dropDependents(before *catalog.Catalog, behavior pg.DropBehavior) error {
	for checked := before; checked != s.schema; {
		checked = s.schema
		for _, entry := range checked.ListEntries() {
			var err error
			if view := catalog.GetView(entry); view != nil {
				entry = view
			}
			switch entry := entry.(type) {
			case *catalog.Table:
				err = s.dropDependentParts(before, entry, behavior)
			case *catalog.Object:
				err = s.dropIfDependent(before, entry, behavior)
			}
			if err != nil {
				return err
			}
		}
	}
	if err := s.dropDanglingForeignKeys(behavior); err != nil {
		return err
	}
	if len(s.cascades) == 1 {
		s.host.SendNotice(sqlerror.New(pgerrcode.SuccessfulCompletion, "drop cascades to "+s.cascades[0]))
	} else if len(s.cascades) > 1 {
		s.host.SendNotice(sqlerror.Newf(pgerrcode.SuccessfulCompletion, "drop cascades to %d other objects", len(s.cascades)).
			WithDetail(strings.Join(s.cascades[:min(len(s.cascades), maxReportedCascadeCount)], "\n")))
	}
	s.cascades = nil
	return nil
}

func (s *statement) dropIfDependent(before *catalog.Catalog, object *catalog.Object, behavior pg.DropBehavior) error {
	if object.Role != nil {
		s.getRoles().RemoveDanglingRoleParts(object)
	}
	if object.Publication != nil {
		return s.removeDanglingMembers(object, behavior)
	}
	if object.View != nil {
		for _, index := range object.View.Query.ListNamedIndexes() {
			if before.HasNamedIndex(index) && !s.schema.HasNamedIndex(index) {
				s.dropEntry(object.ID)
				return s.checkDescribedCascade("index "+index.Key, catalog.DescribeEntry(object), behavior)
			}
		}
	}
	missing := s.schema.FindMissing(object.Dependencies)
	if missing == nil {
		return nil
	}
	s.dropEntry(object.ID)
	if missing.IsAutomatic {
		return nil
	}
	return s.checkCascade(before.GetEntry(missing.ID), catalog.DescribeEntry(object), behavior)
}

// dropDependentParts drops the columns, defaults and CHECK constraints of table that need a dropped object.
func (s *statement) dropDependentParts(before *catalog.Catalog, table *catalog.Table, behavior pg.DropBehavior) (err error) {
	if !slices.ContainsFunc(catalog.ListReferencedIDs(table), func(id uint32) bool { return s.schema.GetEntry(id) == nil }) {
		return nil
	}
	isChanged := false
	isDangling := func(dependencies []catalog.Dependency, part string) bool {
		missing := s.schema.FindMissing(dependencies)
		if missing != nil && err == nil {
			isChanged = true
			err = s.checkCascade(before.GetEntry(missing.ID), part+" of "+catalog.DescribeEntry(table), behavior)
		}
		return missing != nil && err == nil
	}
	next := table.Clone()
	for position := range next.Columns {
		switch column := &next.Columns[position]; {
		case column.TypeID != 0 && isDangling([]catalog.Dependency{{ID: column.TypeID}}, "column "+column.Name):
			err = cmp.Or(s.dropColumn(next, column.Name, false), removeEnumUses(next, table.Columns[position].Type.GetEnum(), func(part string) error {
				return s.checkCascade(before.GetEntry(table.Columns[position].TypeID), part+" of "+catalog.DescribeEntry(table), behavior)
			}))
		case isDangling(column.DefaultDependencies, "default value for column "+column.Name):
			column.Default, column.DefaultDependencies = catalog.Definition{}, nil
		}
	}
	if isChanged {
		s.replaceTable(table, next, false)
	}
	return err
}
