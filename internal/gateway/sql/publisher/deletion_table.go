package publisher

import (
	"encoding/json"
	"fmt"

	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/pgcatalog"
)

// findDeletionRelation returns nil unless the schema with the name of a publication has the published table deletions_OID for table.
func (s *relationSet) findDeletionRelation(publicationName string, table *catalog.Table) (*relation, error) {
	deletions, isFound := s.schema.GetTable(catalog.JoinName(publicationName, fmt.Sprint("deletions_", pgcatalog.ConvertIDToOID(table.ID))))
	if !isFound || table.ReplicaIdentity != catalog.ReplicaIdentityFull {
		return nil, nil
	}
	return s.findRelation(deletions.GetPrimaryIndex().ID)
}

// sendDeletionAsInsert sends oldRow as an insert into r.deletions, so that a trigger of the subscriber selects the row. newRow follows as an insert.
func (e *encoder) sendDeletionAsInsert(r *relation, oldRow, newRow []types.Datum) error {
	values := map[string]any{}
	for _, position := range r.columns {
		column := &r.Columns[position]
		if values[column.Name] = nil; !oldRow[position].IsNull() {
			values[column.Name] = string(types.GetOutputFunc(column.Type, types.TextFormat)(nil, oldRow[position], e.environment))
		}
	}
	text, err := json.Marshal(map[string]any{"schema": r.GetSchemaName(), "table": r.Name, "values": values})
	if err != nil {
		return err
	}
	row := make([]types.Datum, len(r.deletions.Columns))
	row[r.deletions.columns[0]] = types.NewText(string(text))
	if err := e.sendRowChange(r.deletions, nil, row); err != nil || newRow == nil {
		return err
	}
	return e.sendRowChange(r, nil, newRow)
}
