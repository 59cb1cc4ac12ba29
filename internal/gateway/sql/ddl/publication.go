package ddl

import (
	"cmp"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
)

func (s *statement) createPublication(node *pg.CreatePublicationStmt) error {
	if !s.manager.storesBoundDefinitions() {
		return NewUpgradeRequiredError("CREATE PUBLICATION")
	}
	object, err := s.newObject(catalog.KindPublication, &pg.RangeVar{Relname: node.Pubname})
	if err == nil && node.ForAllTables {
		err = s.host.GetPrincipal().CheckSuperuser("create a publication FOR ALL TABLES")
	}
	if err != nil {
		return err
	}
	object.Publication = &catalog.Publication{Operations: catalog.AllOperations, HasAllTables: node.ForAllTables}
	if err := cmp.Or(applyPublicationOptions(object.Publication, node.Options), s.addPublicationMembers(object, node.Pubobjects),
		s.convertColumnLists(object.Publication)); err != nil {
		return err
	}
	s.replaceObject(nil, object)
	return nil
}

func (s *statement) alterPublication(node *pg.AlterPublicationStmt) error {
	entry, err := s.resolveEntry(catalog.KindPublication, pg.MakeStrNode(node.Pubname))
	if err != nil {
		return err
	}
	next := entry.(*catalog.Object).Clone()
	switch {
	case len(node.Options) > 0:
		err = applyPublicationOptions(next.Publication, node.Options)
	case next.Publication.HasAllTables:
		err = sqlerror.Newf(pgerrcode.ObjectNotInPrerequisiteState, `publication "%s" is defined as FOR ALL TABLES`, next.Name)
	case node.Action == pg.AlterPublicationAction_AP_DropObjects:
		err = s.removePublicationMembers(next.Publication, node.Pubobjects)
	case node.Action == pg.AlterPublicationAction_AP_SetObjects:
		next.Publication.SchemaIDs, next.Publication.Tables = nil, nil
		fallthrough
	default:
		err = s.addPublicationMembers(next, node.Pubobjects)
	}
	if err == nil {
		err = s.convertColumnLists(next.Publication)
	}
	if err == nil {
		s.replaceEntry(entry, next)
	}
	return err
}

// convertColumnLists gives them the form that the option publish_new_columns asks for.
func (s *statement) convertColumnLists(publication *catalog.Publication) error {
	convert := catalog.PublishedTable.ResolveColumns
	if publication.HasNewColumns {
		if err := s.checkVersion5("publish_new_columns"); err != nil {
			return err
		}
		convert = catalog.PublishedTable.InvertColumns
	}
	for index, member := range publication.Tables {
		publication.Tables[index] = convert(member, s.schema.GetEntry(member.ID).(*catalog.Table))
	}
	return nil
}

func applyPublicationOptions(publication *catalog.Publication, options []*pg.Node) error {
	for _, element := range options {
		option, text := element.GetDefElem(), "true"
		if syntaxtree.FindOption(options, option.Defname) != option {
			return sqlerror.New(pgerrcode.SyntaxError, "conflicting or redundant options")
		}
		if option.Arg != nil {
			text = FormatOptionValue(option.Arg)
		}
		var isValid bool
		switch option.Defname {
		case "publish":
			publication.Operations, isValid = parseOperations(text)
		case "publish_via_partition_root":
			value, err := types.ParseText(types.Bool, text, &types.Environment{})
			publication.UsesPartitionRoot, isValid = value.Bool(), err == nil
		case "publish_new_columns":
			value, err := types.ParseText(types.Bool, text, &types.Environment{})
			publication.HasNewColumns, isValid = value.Bool(), err == nil
		case "publish_generated_columns":
			publication.HasGeneratedColumns = strings.EqualFold(text, "stored")
			isValid = publication.HasGeneratedColumns || strings.EqualFold(text, "none")
		default:
			return sqlerror.Newf(pgerrcode.SyntaxError, `unrecognized publication parameter: "%s"`, option.Defname)
		}
		if !isValid {
			return sqlerror.Newf(pgerrcode.SyntaxError, `invalid value for publication parameter "%s": "%s"`, option.Defname, text)
		}
	}
	return nil
}

func parseOperations(text string) (operations []catalog.Operation, isValid bool) {
	names, err := catalog.SplitIdentifiers(text, ',')
	for _, name := range names {
		if !slices.Contains(catalog.AllOperations, catalog.Operation(name)) {
			return nil, false
		}
		operations = append(operations, catalog.Operation(name))
	}
	return operations, err == nil
}

// resolvePublicationMembers returns the distinct tables and schemas that nodes name.
func (s *statement) resolvePublicationMembers(nodes []*pg.Node) (*catalog.Publication, error) {
	members := &catalog.Publication{}
	for _, node := range nodes {
		spec := node.GetPublicationObjSpec()
		if spec.Pubtable == nil {
			schema, err := s.findPublishedSchema(spec)
			if err != nil {
				return nil, err
			}
			if !slices.Contains(members.SchemaIDs, schema.GetID()) {
				members.SchemaIDs = append(members.SchemaIDs, schema.GetID())
			}
			continue
		}
		member, err := s.definePublishedTable(spec.Pubtable)
		if err != nil {
			return nil, err
		}
		if index := members.FindTableIndex(member.ID); index < 0 {
			members.Tables = append(members.Tables, member)
		} else if isPartOfTable(member) || isPartOfTable(members.Tables[index]) {
			return nil, sqlerror.Newf(pgerrcode.DuplicateObject, `conflicting or redundant column lists or WHERE clauses for table "%s"`, spec.Pubtable.Relation.Relname)
		}
	}
	return members, nil
}

func isPartOfTable(member catalog.PublishedTable) bool {
	return member.Columns != nil || member.Filter != nil
}

func (s *statement) findPublishedSchema(spec *pg.PublicationObjSpec) (catalog.Entry, error) {
	name := spec.Name
	if name == "" && len(s.schema.SearchPath) > 0 {
		name = s.schema.SearchPath[0]
	}
	if catalog.IsSystemSchema(name) {
		return nil, sqlerror.Newf(pgerrcode.InvalidParameterValue, `cannot add the system schema "%s" to a publication`, name)
	}
	return s.findEntry(catalog.KindSchema, pg.MakeStrNode(name))
}

func (s *statement) definePublishedTable(node *pg.PublicationTable) (member catalog.PublishedTable, err error) {
	entry, err := s.schema.ResolveRelation(node.Relation.Schemaname, node.Relation.Relname)
	if err := cmp.Or(catalog.CheckDatabase(node.Relation.Catalogname), err); err != nil {
		return member, err
	}
	if entry.GetKind() != catalog.KindTable {
		return member, sqlerror.Newf(pgerrcode.InvalidParameterValue, "cannot add %s to a publication", catalog.DescribeEntry(entry))
	}
	table := entry.(*catalog.Table)
	member.ID = table.ID
	for _, name := range syntaxtree.ListNames(node.Columns) {
		positions, err := findColumns(table, []string{name})
		if err != nil {
			return member, err
		}
		if slices.Contains(member.Columns, positions[0]) {
			return member, sqlerror.Newf(pgerrcode.DuplicateObject, `duplicate column "%s" in publication column list`, name)
		}
		member.Columns = append(member.Columns, positions[0])
	}
	slices.Sort(member.Columns)
	if node.WhereClause != nil {
		member.Filter, err = s.defineRowFilter(table, node.WhereClause)
	}
	return member, err
}

// defineRowFilter accepts the predicates of indexes but, as PostgreSQL, no enum. So a filter depends on no other entry.
func (s *statement) defineRowFilter(table *catalog.Table, node *pg.Node) (*catalog.IndexExpression, error) {
	filter, err := planner.Definer{Context: s.evaluation}.DefineIndexExpression(node, table, true, &expr.StoredTotals{})
	if sqlerror.HasCode(err, pgerrcode.InvalidObjectDefinition) || err == nil && slices.ContainsFunc(filter.Definition.Parts, func(part catalog.Part) bool {
		return part.ID != 0 && part.ID != table.ID || part.Kind == catalog.PartColumn && table.Columns[part.Position].TypeID != 0
	}) {
		return nil, sqlerror.NewUnsupported("an enum or a mutable function in the WHERE clause of a publication")
	}
	return filter, err
}

func (s *statement) addPublicationMembers(object *catalog.Object, nodes []*pg.Node) error {
	added, err := s.resolvePublicationMembers(nodes)
	if err == nil && len(added.SchemaIDs) > 0 {
		err = s.host.GetPrincipal().CheckSuperuser("publish the tables of a schema")
	}
	if err != nil {
		return err
	}
	publication := object.Publication
	for _, id := range catalog.ListReferencedIDs(&catalog.Object{Publication: added}) {
		entry, err := requireOwned(s.Transaction, s.schema.GetEntry(id), nil)
		if err != nil {
			return err
		}
		if slices.Contains(publication.SchemaIDs, id) || publication.FindTableIndex(id) >= 0 {
			return sqlerror.Newf(pgerrcode.DuplicateObject, `%s is already member of publication "%s"`, catalog.DescribeEntry(entry), object.Name)
		}
	}
	publication.SchemaIDs, publication.Tables = append(publication.SchemaIDs, added.SchemaIDs...), append(publication.Tables, added.Tables...)
	if len(publication.SchemaIDs) > 0 && slices.ContainsFunc(publication.Tables, func(member catalog.PublishedTable) bool {
		return member.Columns != nil || len(member.OmittedColumns) > 0
	}) {
		return sqlerror.Newf(pgerrcode.InvalidParameterValue, `publication "%s" cannot have both a column list and the tables of a schema`, object.Name)
	}
	return nil
}

func (s *statement) removePublicationMembers(publication *catalog.Publication, nodes []*pg.Node) error {
	removed, err := s.resolvePublicationMembers(nodes)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(removed.Tables, isPartOfTable) {
		return sqlerror.New(pgerrcode.SyntaxError, "ALTER PUBLICATION ... DROP takes no column list or WHERE clause")
	}
	for _, id := range catalog.ListReferencedIDs(&catalog.Object{Publication: removed}) {
		if !removePublicationMember(publication, id) {
			return sqlerror.Newf(pgerrcode.UndefinedObject, "%s is not part of the publication", catalog.DescribeEntry(s.schema.GetEntry(id)))
		}
	}
	return nil
}

func removePublicationMember(publication *catalog.Publication, id uint32) (isFound bool) {
	previousCount := len(publication.SchemaIDs) + len(publication.Tables)
	publication.SchemaIDs = slices.DeleteFunc(publication.SchemaIDs, func(schemaID uint32) bool { return schemaID == id })
	publication.Tables = slices.DeleteFunc(publication.Tables, func(member catalog.PublishedTable) bool { return member.ID == id })
	return len(publication.SchemaIDs)+len(publication.Tables) < previousCount
}

// removeDanglingMembers removes from a publication the dropped tables and schemas and, with CASCADE, the tables that have lost a column that it names.
func (s *statement) removeDanglingMembers(object *catalog.Object, behavior pg.DropBehavior) error {
	next, isChanged := object.Clone(), false
	for _, id := range catalog.ListReferencedIDs(object) {
		if s.schema.GetEntry(id) == nil && removePublicationMember(next.Publication, id) {
			isChanged = true
		}
	}
	for _, member := range slices.Clone(next.Publication.Tables) {
		table := s.schema.GetEntry(member.ID).(*catalog.Table)
		// An empty column list would be stored as none, which has all columns.
		hasColumns := len(member.OmittedColumns) == 0 || len(member.ResolveColumns(table).Columns) > 0
		if hasColumns && s.schema.FindMissing([]catalog.Dependency{{ID: member.ID, Columns: slices.Concat(member.Columns, member.ListFilterColumns())}}) == nil {
			continue
		}
		if err := s.checkCascade(table, "publication of "+catalog.DescribeEntry(table)+" in "+catalog.DescribeEntry(object), behavior); err != nil {
			return err
		}
		isChanged = removePublicationMember(next.Publication, member.ID)
	}
	if isChanged {
		s.replaceObject(object, next)
	}
	return nil
}

// checkNoRowFilterReads precedes a change of the type of the column at position.
func (s *statement) checkNoRowFilterReads(table *catalog.Table, position int) error {
	for _, object := range s.schema.ListPublications() {
		if index := object.Publication.FindTableIndex(table.ID); index >= 0 && slices.Contains(object.Publication.Tables[index].ListFilterColumns(), position) {
			return sqlerror.Newf(pgerrcode.FeatureNotSupported, `cannot alter type of a column used by the WHERE clause of publication "%s"`, object.Name)
		}
	}
	return nil
}
