package pgcatalog

import (
	"maps"
	"net"
	"slices"
	"strconv"
	"strings"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// attribute is a column of a table or an index.
type attribute struct {
	object
	// position is that of the column in its table.
	number, position int
	column           *catalog.Column
}

func listAttributes(objects []object) (attributes []attribute) {
	for _, o := range objects {
		positions, number := o.listPositions(), 0
		attributes = slices.Grow(attributes, len(positions))
		for i, position := range positions {
			// GetColumnNumber takes linear time, and only a hidden column breaks the sequence.
			if number++; o.index == nil && (i == 0 || position != positions[i-1]+1) {
				number = o.table.GetColumnNumber(position)
			}
			attributes = append(attributes, attribute{o, number, position, o.table.GetIndexedColumn(position)})
		}
	}
	return attributes
}

func listAllAttributes(table *numberedTable) []attribute {
	return listAttributes(listTableAndIndexes(table))
}

func listColumns(table *numberedTable) []attribute { return listAttributes(listTable(table)) }

func listDefaults(table *numberedTable) []attribute {
	return slices.DeleteFunc(listColumns(table), func(a attribute) bool { return a.column.Default.IsZero() && !a.column.SequenceObject.IsSerial })
}

// formatDefault writes an interval constant in the session's IntervalStyle, in which clients parse it.
func (o *Objects) formatDefault(column *catalog.Column) string {
	text := o.catalog.FormatDefault(column)
	if literal, typeName, isCast := strings.Cut(text, "'::"); isCast && o.hasISOIntervals && typeName == column.Type.String() && column.Type.Base() == types.Interval {
		environment := &types.Environment{HasISOIntervals: true}
		if value, err := types.ParseText(column.Type, strings.TrimPrefix(literal, "'"), environment); err == nil {
			return "'" + string(types.GetOutputFunc(column.Type, types.TextFormat)(nil, value, environment)) + "'::" + typeName
		}
	}
	return text
}

// collationOIDs has PostgreSQL's OIDs. The default collation has none here, as in pg_type.
var collationOIDs = map[string]int{"C": 950, "POSIX": 951}

var relationKinds = map[catalog.Kind]string{catalog.KindTable: "r", catalog.KindView: "v", catalog.KindMaterializedView: "m", catalog.KindSequence: "S"}

func describeClass(o object) row {
	result := row{"oid": newInt(o.getOID()), "relname": types.NewText(o.getName()), "relnatts": newInt(len(o.listPositions()))}
	if o.table.Statistics != nil {
		result["reltuples"] = types.NewFloat(float64(float32(o.table.Statistics.RowCount)))
	}
	if o.index != nil {
		result["relkind"], result["relam"] = types.NewText("i"), newInt(methodOIDs[o.index.GetMethod()])
		result["relacl"] = types.Null
		return result
	}
	result["relkind"], result["relchecks"] = types.NewText(relationKinds[o.table.entry.GetKind()]), newInt(len(o.table.Checks))
	result["relispopulated"] = types.NewBool(o.table.CheckPopulated() == nil)
	result["relhasindex"] = types.NewBool(len(o.table.ListVisibleIndexes()) > 0)
	if _, hasRows := o.table.entry.(*catalog.Table); hasRows {
		result["relreplident"] = types.NewText(o.table.ReplicaIdentity.GetCode())
	}
	return result
}

func describeAttribute(a attribute) row {
	column := a.column
	result := row{
		"attrelid": newInt(a.getOID()), "attname": types.NewText(column.Name), "attnum": newInt(a.number),
		"atttypid": newInt(column.Type.OID()), "attlen": newInt(column.Type.Size()), "atttypmod": newInt(column.Type.Modifier()),
		"attcollation": newInt(collationOIDs[column.Collation]),
	}
	// As in PostgreSQL, only a declared type has dimensions, and that of a view's column or an expression has none.
	if column.Type.IsArray && a.table.entry.GetKind() == catalog.KindTable && a.position < len(a.table.Columns) {
		result["attndims"] = newInt(1)
	}
	if a.index == nil {
		result["attnotnull"], result["atthasdef"] = types.NewBool(column.NotNull), types.NewBool(!column.Default.IsZero() || column.SequenceObject.IsSerial)
	}
	if a.index == nil && column.IsEscrow {
		result["attoptions"] = newTextArray([]string{"escrow=true"})
	}
	if a.index == nil && !column.SequenceObject.IsSerial {
		result["attidentity"] = types.NewText([...]string{catalog.IdentityByDefault: "d", catalog.IdentityAlways: "a"}[column.Identity])
	}
	return result
}

func describeIndex(o object) row {
	const descendingOption, nullsFirstOption = 1, 2
	options := make([]int, len(o.index.KeyColumns))
	zeros := newVector(options)
	var expressions []string
	for i, key := range o.index.KeyColumns {
		if key.Expression != nil {
			expressions = append(expressions, o.table.FormatIndexedColumn(key.Position))
		}
		if key.Descending {
			options[i] |= descendingOption
		}
		if key.NullsFirst {
			options[i] |= nullsFirstOption
		}
	}
	return row{
		"indexrelid": newInt(o.getOID()), "indrelid": newInt(o.getTableOID()),
		"indnatts": newInt(len(o.listPositions())), "indnkeyatts": newInt(len(o.index.KeyColumns)),
		"indisunique": types.NewBool(o.index.Unique), "indisprimary": types.NewBool(o.index == o.table.GetPrimaryIndex()),
		"indnullsnotdistinct": types.NewBool(o.index.HasEqualNulls),
		"indkey":              newVector(o.listColumnNumbers(o.listPositions())), "indoption": newVector(options),
		"indclass": newVector(o.listOperatorClassOIDs()), "indcollation": zeros, "indisreplident": types.NewBool(o.index.IsReplicaIdentity),
		"indexprs": newOptionalText(strings.Join(expressions, ", ")), "indpred": newOptionalText(o.table.FormatPredicate(o.index)),
	}
}

func describeConstraint(c constraint) row {
	result := row{"oid": newInt(c.oid), "conname": types.NewText(c.name), "contype": types.NewText(c.kind), "conrelid": newInt(c.getTableOID())}
	if c.index != nil {
		result["conindid"], result["conkey"] = newInt(c.getOID()), newIntArray(c.listColumnNumbers(c.index.ListKeyPositions()))
	}
	if c.kind == "c" {
		check := c.table.FindCheck(c.name)
		result["convalidated"], result["conkey"] = types.NewBool(!check.IsNotValid), newIntArray(c.listColumnNumbers(check.Expression.ListColumns()))
	}
	for _, key := range c.table.references {
		if c.kind == "f" && key.Name == c.name {
			maps.Copy(result, describeForeignKey(c.object, key))
		}
	}
	return result
}

func describeForeignKey(child object, key *catalog.Reference) row {
	parent, matchType := object{&numberedTable{Table: key.Parent}, key.Parent.FindUniqueIndex(key.ParentColumns)}, "s"
	if key.IsMatchFull {
		matchType = "f"
	}
	return row{
		"conkey": newIntArray(child.listColumnNumbers(key.Columns)), "confkey": newIntArray(parent.listColumnNumbers(key.ParentColumns)),
		"confrelid": newInt(parent.getTableOID()), "conindid": newInt(parent.getOID()), "confmatchtype": types.NewText(matchType),
		"confupdtype": types.NewText(catalog.ActionCodes[key.OnUpdate]), "confdeltype": types.NewText(catalog.ActionCodes[key.OnDelete]),
		"condeferrable": types.NewBool(key.IsDeferrable), "condeferred": types.NewBool(key.IsInitiallyDeferred), "convalidated": types.NewBool(!key.IsNotValid),
	}
}

func describeSession(s *metapb.Session) row {
	host, port, _ := net.SplitHostPort(s.ClientAddress) // Both are empty, and so NULL, for another kind of address.
	portNumber := types.Null
	if number, err := strconv.Atoi(port); err == nil {
		portNumber = newInt(number)
	}
	waitEventType := types.Null
	if s.WaitEvent != "" {
		waitEventType = types.NewText("Lock")
	}
	return row{
		"pid": newInt(s.ProcessId), "usesysid": newOID(s.RoleId), "usename": types.NewText(s.RoleName),
		"wait_event_type": waitEventType, "wait_event": newOptionalText(s.WaitEvent),
		"application_name": types.NewText(s.ApplicationName), "client_addr": newOptionalText(host), "client_port": portNumber,
		"backend_start": newTime(s.OpenTime), "query_start": newTime(s.QueryTime), "state": newOptionalText(s.State), "query": types.NewText(s.Query),
	}
}
