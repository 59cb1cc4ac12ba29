package differential

import (
	"fmt"
	"slices"
	"strings"
)

// column is a column of a table, or of a relation in a FROM clause.
type column struct {
	// name is qualified if the column belongs to a relation.
	name      string
	dataType  *sqlType
	isNotNull bool
}

type indexColumn struct {
	position                 int
	isDescending, nullsFirst bool
	// expression, unless it is empty, is the key, and predicate a conjunct of that of a partial index.
	// Both have columnPlaceholder for their column.
	expression, predicate string
	predicatePosition     int
}

const columnPlaceholder = "§"

// getKey returns the column or expression that c orders by.
func (c indexColumn) getKey(columns []column) column {
	key := columns[c.position]
	if c.expression != "" {
		key = column{name: strings.ReplaceAll(c.expression, columnPlaceholder, key.name), dataType: key.dataType}
	}
	return key
}

func listPredicateTerms(index []indexColumn, columns []column) (terms []string) {
	for _, part := range index {
		if part.predicate != "" {
			terms = append(terms, strings.ReplaceAll(part.predicate, columnPlaceholder, columns[part.predicatePosition].name))
		}
	}
	return terms
}

// formatOrder returns the ordering options of c, or those of the opposite order.
func (c indexColumn) formatOrder(isReversed bool) string {
	options := ""
	if c.isDescending != isReversed {
		options = " DESC"
	}
	if c.nullsFirst == c.isDescending {
		return options
	}
	if c.nullsFirst != isReversed {
		return options + " NULLS FIRST"
	}
	return options + " NULLS LAST"
}

// table is a table whose first column, id, is unique and not NULL.
type table struct {
	name    string
	columns []column
	// indexes holds the primary key, if there is one, and the other indexes.
	indexes [][]indexColumn
	// primaryKey lists the names of its columns, or is empty.
	primaryKey string
	lastID     int
}

// schemaSource generates a schema, and statements on it.
type schemaSource struct {
	*source
	tables []*table
	// isLarge is set if the tables have hundreds of rows, so that queries must be simpler.
	isLarge    bool
	aliasCount int
	// hasGrouping is set once the current statement can pick either of two equal values.
	hasGrouping bool
}

// generateTable returns the definition of a new table, without storage options.
func (s *schemaSource) generateTable(name string, families []string) (t *table, definition string) {
	t = &table{name: name, columns: []column{{"id", findTypes(pick(s.source, "int4", "int8"))[0], true}}}
	for index := range 2 + s.random.IntN(5) {
		t.columns = append(t.columns, column{fmt.Sprintf("c%d", index+1), s.pickFamilyType(pick(s.source, families...)), s.decide(25)})
	}
	var constraints []string
	if s.decide(90) {
		positions := append(s.pickPositions(t, pick(s.source, 0, 0, 1, 2), 1), 0)
		if s.decide(20) {
			slices.Reverse(positions)
		}
		var key []indexColumn
		var names []string
		for _, position := range positions {
			key, names = append(key, indexColumn{position: position}), append(names, t.columns[position].name)
			t.columns[position].isNotNull = true
		}
		t.primaryKey = strings.Join(names, ", ")
		t.indexes, constraints = append(t.indexes, key), []string{"PRIMARY KEY (" + t.primaryKey + ")"}
	}
	var items []string
	for _, c := range t.columns {
		items = append(items, c.name+" "+c.dataType.name+map[bool]string{true: " NOT NULL"}[c.isNotNull])
	}
	s.tables = append(s.tables, t)
	return t, fmt.Sprintf("CREATE TABLE %s (%s)", name, strings.Join(append(items, constraints...), ", "))
}

func (s *schemaSource) pickFamilyType(family string) *sqlType {
	return pick(s.source, slices.DeleteFunc(slices.Clone(sqlTypes), func(t *sqlType) bool { return t.family != family })...)
}

// pickPositions returns up to count distinct column positions that are at least first.
func (s *schemaSource) pickPositions(t *table, count, first int) []int {
	positions := slices.DeleteFunc(s.random.Perm(len(t.columns)), func(position int) bool { return position < first })
	return positions[:min(count, len(positions))]
}

// generateIndex returns the definition of a new index of t, without storage options.
func (s *schemaSource) generateIndex(t *table) string {
	s.protocol = simpleProtocol // A definition has no parameters.
	positions := s.pickPositions(t, 1+s.random.IntN(4), 0)
	keyCount := min(len(positions), pick(s.source, 1, 2, 2, 3))
	var key []indexColumn
	var keyItems, includedItems []string
	for index, position := range positions {
		if index >= keyCount {
			includedItems = append(includedItems, t.columns[position].name)
			continue
		}
		part := indexColumn{position: position, isDescending: s.decide(30)}
		part.nullsFirst = part.isDescending != s.decide(20)
		s.addComputation(t, &part)
		key, keyItems = append(key, part), append(keyItems, part.getKey(t.columns).name+part.formatOrder(false))
	}
	t.indexes = append(t.indexes, key)
	kind := "INDEX"
	if keyCount > 1 && s.decide(25) {
		kind = "UNIQUE INDEX"
	}
	definition := fmt.Sprintf("CREATE %s %s_i%d ON %s (%s)", kind, t.name, len(t.indexes), t.name, strings.Join(keyItems, ", "))
	if includedItems != nil {
		definition += " INCLUDE (" + strings.Join(includedItems, ", ") + ")"
	}
	if kind != "INDEX" && len(t.indexes)%2 == 0 {
		definition += " NULLS NOT DISTINCT"
	}
	if terms := listPredicateTerms(key, t.columns); terms != nil {
		definition += " WHERE " + strings.Join(terms, " AND ")
	}
	return definition
}

// addComputation sometimes makes part an expression, and its index a partial one.
func (s *schemaSource) addComputation(t *table, part *indexColumn) {
	if dataType := t.columns[part.position].dataType; s.decide(15) {
		value := s.formatUntyped(s.pickValue(dataType, 0, 0))
		formats := []string{"COALESCE(§, " + value + ")", "GREATEST(§, " + value + ")", "(CASE WHEN § <> " + value + " THEN § END)"}
		if dataType.name == "text" {
			formats = []string{"lower(§)", "(§ || " + value + ")", "left(§, 1)"}
		}
		part.expression = pick(s.source, formats...)
	}
	if s.decide(20) {
		part.predicatePosition = s.random.IntN(len(t.columns))
		part.predicate = s.generateColumnCondition(column{name: columnPlaceholder, dataType: t.columns[part.predicatePosition].dataType}, nil)
	}
}

// generateSchemaChange returns a statement that changes t, or its rows by other means than DML.
func (s *schemaSource) generateSchemaChange(t *table) string {
	switch choice := s.random.IntN(10); {
	case s.decide(40):
		return s.generateStoredExpression(t)
	case choice < 4:
		added := column{name: fmt.Sprintf("c%d", len(t.columns)), dataType: pick(s.source, pick(s.source, s.tables...).columns...).dataType}
		t.columns = append(t.columns, added)
		return fmt.Sprintf("ALTER TABLE %s ADD COLUMN %s %s DEFAULT %s", t.name, added.name, added.dataType.name, quoteLiteral(s.pickValue(added.dataType, 20, 30)))
	case choice < 7:
		return s.generateIndex(t)
	case choice < 9 || t.lastID > 20:
		return fmt.Sprintf("DROP INDEX IF EXISTS %s_i%d", t.name, 1+s.random.IntN(len(t.indexes)+1))
	}
	return "TRUNCATE " + t.name
}

// generateCopyData returns new rows of t in the CSV format.
func (s *schemaSource) generateCopyData(t *table, rowCount int) string {
	var data strings.Builder
	for range rowCount {
		t.lastID++
		fmt.Fprint(&data, t.lastID)
		for _, c := range t.columns[1:] {
			if data.WriteByte(','); c.isNotNull || s.decide(88) {
				data.WriteString(`"` + strings.ReplaceAll(s.pickValue(c.dataType, 20, 0), `"`, `""`) + `"`)
			}
		}
		data.WriteByte('\n')
	}
	return data.String()
}

// generateStorageOptions returns Ordex's WITH clause for the newest index of t.
func (s *schemaSource) generateStorageOptions(t *table) string {
	var options []string
	if split := s.generateSplitOptions(t); split != "" {
		options = append(options, split)
	}
	if s.decide(40) {
		options = append(options, fmt.Sprint("hash_buckets = ", pick(s.source, 2, 3, 5, 16)))
	}
	if options == nil {
		return ""
	}
	return " WITH (" + strings.Join(options, ", ") + ")"
}

// generateSplitOptions returns the options that split the newest index of t at its usual values.
func (s *schemaSource) generateSplitOptions(t *table) string {
	if len(t.indexes) == 0 || s.decide(25) {
		return ""
	}
	position := t.indexes[len(t.indexes)-1][0].position
	if position == 0 {
		return fmt.Sprintf("split_count = %d, split_min = 0, split_max = 60", 2+s.random.IntN(20))
	}
	points := slices.DeleteFunc(slices.Clone(t.columns[position].dataType.common), func(value string) bool { return value == "" || strings.Contains(value, ",") || s.decide(40) })
	if len(points) == 0 {
		return ""
	}
	return "split_points = " + quoteLiteral(strings.Join(points, ","))
}

func (s *schemaSource) generateStoredValue(c column) string {
	nullPercent := 12
	if c.isNotNull {
		nullPercent = 0
	}
	return s.formatUntyped(s.pickValue(c.dataType, 20, nullPercent))
}

func (s *schemaSource) generateInsert(t *table, rowCount int) string {
	rows := make([]string, rowCount)
	for index := range rows {
		t.lastID++
		values := []string{fmt.Sprint(t.lastID)}
		for _, c := range t.columns[1:] {
			values = append(values, s.generateStoredValue(c))
		}
		rows[index] = "(" + strings.Join(values, ", ") + ")"
	}
	return fmt.Sprintf("INSERT INTO %s VALUES %s%s", t.name, strings.Join(rows, ", "), pick(s.source, "", " ON CONFLICT DO NOTHING", " ON CONFLICT DO NOTHING"))
}

// generateWrite returns an INSERT, UPDATE or DELETE whose outcome does not depend on the row order.
func (s *schemaSource) generateWrite() string {
	t := pick(s.source, s.tables...)
	target, changed := s.newTableRelation(t), pick(s.source, t.columns[1:]...)
	returning := pick(s.source, "", " RETURNING "+target.alias+".*", " RETURNING "+target.columns[0].name)
	choice := s.random.IntN(20)
	if choice < 6 {
		return s.generateInsert(t, 1+s.random.IntN(6)) + pick(s.source, "", " RETURNING *")
	}
	if choice < 8 && t.primaryKey != "" {
		return fmt.Sprintf("INSERT INTO %s SELECT * FROM %s WHERE %s ON CONFLICT (%s) DO UPDATE SET %s = %s RETURNING *",
			t.name, target.text, s.generateIndexCondition(target, nil), t.primaryKey, changed.name, s.generateStoredValue(changed))
	}
	condition, using := s.generateIndexCondition(target, nil), ""
	switch s.random.IntN(3) {
	case 0:
		condition += " AND (" + s.generateCondition(target.columns, 1) + ")"
	case 1:
		other := s.generateRelation(nil, 0)
		condition, using = condition+" AND "+s.generateIndexCondition(other, target.columns), other.text
	}
	formatUsing := func(keyword string) string {
		if using == "" {
			return ""
		}
		return " " + keyword + " " + using
	}
	if choice < 11 {
		return fmt.Sprintf("DELETE FROM %s%s WHERE %s AND %s %% 3 = 0%s", target.text, formatUsing("USING"), condition, target.columns[0].name, returning)
	}
	// No two rows get the same id, since generated ones are positive.
	assignment := "id = -" + target.columns[0].name
	if choice >= 13 {
		assignment = changed.name + " = " + s.generateStoredValue(changed)
	}
	return fmt.Sprintf("UPDATE %s SET %s%s WHERE %s%s", target.text, assignment, formatUsing("FROM"), condition, returning)
}
