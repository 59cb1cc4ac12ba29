package catalog

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/data/types"
)

func newTestTable(t testing.TB) *Table {
	varchar, err := types.LookupName("varchar", []int32{8})
	require.NoError(t, err)
	table := &Table{
		ID: 7, Version: 3, Name: "Order",
		Columns: []Column{
			{Name: "id", Type: types.Int8, NotNull: true, Identity: IdentityAlways, Sequence: Sequence{CounterID: 9, Start: 5, First: 5, Increment: 2}},
			{Name: "select", Type: varchar, Default: NewPlainDefinition("''"), Missing: types.NewText("")},
			{Name: "total", Type: types.Int4},
		},
		Indexes: []*Index{
			{ID: 8, Name: "order_pkey", Unique: true, IsConstraint: true, KeyColumns: []KeyColumn{{Position: 0}}},
			{ID: 10, Name: "by_total", KeyColumns: []KeyColumn{{Position: 2, Descending: true}}, IncludeColumns: []int{1}},
		},
		Checks: []Check{{Name: "positive", Expression: NewPlainDefinition("total > 0")}},
	}
	table.BuildLayouts()
	return table
}

func TestDefaultNotNullNamesAreNotStored(t *testing.T) {
	table := newTestTable(t)
	longName := strings.Repeat("c", 60)
	table.Columns[1].Name, table.Columns[2].Name = longName+"1", longName+"2"
	for _, test := range []struct {
		names       [3]string
		storedCount int
	}{
		{[3]string{"Order_id_not_null", "Order_" + longName[:48] + "_not_null", "Order_" + longName[:47] + "_not_null1"}, 0},
		{[3]string{"Order_id_not_null", "declared", "Order_" + longName[:48] + "_not_null"}, 2},
		{[3]string{"Order_id_not_null", "", ""}, 1},
	} {
		for i, name := range test.names {
			table.Columns[i].NotNull, table.Columns[i].NotNullName = true, name
		}
		table.BuildLayouts()
		descriptor, err := table.EncodeDescriptor()
		require.NoError(t, err)
		require.Equal(t, test.storedCount, strings.Count(string(descriptor), "not_null_name"))
		decoded, err := DecodeDescriptor(table.ID, table.Version, descriptor)
		require.NoError(t, err)
		require.Equal(t, table, decoded)
	}
}

func TestDescriptorRoundTrip(t *testing.T) {
	table := newTestTable(t)
	descriptor, err := table.EncodeDescriptor()
	require.NoError(t, err)
	decoded, err := DecodeDescriptor(table.ID, table.Version, descriptor)
	require.NoError(t, err)
	require.Equal(t, table, decoded)
	require.False(t, decoded.Columns[1].Missing.IsNull())
	require.EqualValues(t, boundFormatVersion, descriptor[0])

	table.Indexes[1].BucketCount = 16
	descriptor, err = table.EncodeDescriptor()
	require.NoError(t, err)
	require.EqualValues(t, boundFormatVersion, descriptor[0])
	decoded, err = DecodeDescriptor(table.ID, table.Version, descriptor)
	require.NoError(t, err)
	require.Equal(t, 16, decoded.Indexes[1].Layout.BucketCount)

	descriptor[0] = latestFormatVersion + 1
	_, err = DecodeDescriptor(table.ID, table.Version, descriptor)
	require.ErrorContains(t, err, "format version")
}

func TestViewWithAnyColumnTypeLoads(t *testing.T) {
	// These are name, oid, "char", void, oid[], int2vector, oidvector and interval day.
	for _, stored := range [][2]int{{19, -1}, {26, -1}, {18, -1}, {2278, -1}, {1028, -1}, {22, -1}, {30, -1}, {1186, 589823}} {
		descriptor := fmt.Appendf([]byte{objectFormatVersion},
			`{"kind":"view","name":"v","view":{"query":"","columns":[{"name":"c","type_oid":%d,"type_modifier":%d}]}}`, stored[0], stored[1])
		view, err := DecodeEntry(1, 1, descriptor)
		require.NoError(t, err)
		encoded, err := view.EncodeDescriptor()
		require.NoError(t, err)
		require.Equal(t, descriptor, encoded)
	}
}

func TestMissingValueOutsideInputLimitsLoads(t *testing.T) {
	late := types.NewInt(math.MaxInt64 - 1)
	deep := types.NewText(strings.Repeat("[", 200) + strings.Repeat("]", 200))
	for columnType, value := range map[types.Type]types.Datum{
		types.TimestampTZ: late, types.Timestamp.Array(): types.NewArray([]types.Datum{types.Null, late}), types.JSONB: deep, types.JSON: deep,
	} {
		table := newTestTable(t)
		table.Columns[1].Type, table.Columns[1].Missing = columnType, value
		descriptor, err := table.EncodeDescriptor()
		require.NoError(t, err)
		decoded, err := DecodeDescriptor(table.ID, table.Version, descriptor)
		require.NoError(t, err)
		require.Equal(t, value.AppendPacked(nil), decoded.Columns[1].Missing.AppendPacked(nil))
	}
}

func TestDescriptorThatDoesNotLoadIsNotEncoded(t *testing.T) {
	table := newTestTable(t)
	table.Indexes[1].KeyColumns[0].Position = len(table.Columns)
	_, err := table.EncodeDescriptor()
	require.ErrorContains(t, err, "cannot be stored")
}

func TestDefinitionDoesNotRepeatConstraintName(t *testing.T) {
	for _, name := range []string{"required", "order_pkey", "positive"} {
		table := newTestTable(t)
		for i := range table.Columns {
			table.Columns[i].NotNull, table.Columns[i].NotNullName = true, name
		}
		require.Equal(t, 1, strings.Count(table.FormatDefinition(), "CONSTRAINT "+name), name)
		definition, checks := table.SeparateChecks([]string{name})
		require.Equal(t, 1, strings.Count(definition, "CONSTRAINT "+name)+len(checks), name)
	}
}

func TestFormatDefinition(t *testing.T) {
	table := newTestTable(t)
	require.Equal(t, `CREATE TABLE "Order" (
    id bigint NOT NULL GENERATED ALWAYS AS IDENTITY (START WITH 5 INCREMENT BY 2),
    "select" character varying(8) DEFAULT (''),
    total integer,
    CONSTRAINT order_pkey PRIMARY KEY (id),
    CONSTRAINT positive CHECK (total > 0)
)`, table.FormatDefinition())
	require.Equal(t, `CREATE INDEX by_total ON public."Order" USING btree (total DESC NULLS LAST) INCLUDE ("select")`, table.FormatIndex(table.Indexes[1]))
}

func FuzzDecodeDescriptor(f *testing.F) {
	descriptor, err := newTestTable(f).EncodeDescriptor()
	require.NoError(f, err)
	f.Add(descriptor)
	f.Fuzz(func(t *testing.T, data []byte) {
		if table, err := DecodeDescriptor(1, 1, data); err == nil {
			require.NotNil(t, table.GetPrimaryIndex().Layout)
		}
	})
}
