package admin

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/ddl"
)

// LostRewrite is a rewrite of a table that the survivor of a group may lack. Nothing records how it converted the rows, so the
// old ones become a table of their own.
type LostRewrite struct {
	TableName string
	// KeptTable has no ID yet.
	KeptTable *catalog.Table
}

// listLostRewrites returns those of the tables with a range in one of losses.
func (c *Client) listLostRewrites(ctx context.Context, leaderAddress string, view *feed.View, losses []GroupLoss) (rewrites []LostRewrite, _ error) {
	if len(losses) == 0 {
		return nil, nil
	}
	preview, err := c.previewMember(ctx, leaderAddress)
	if err != nil || len(preview.ReplacedTables) == 0 {
		return nil, err
	}
	schema, err := ddl.DecodeArchivedCatalog(view.Catalog)
	if err != nil {
		return nil, err
	}
	for _, replaced := range preview.ReplacedTables {
		current, isFound := schema.GetEntry(replaced.Table.Id).(*catalog.Table)
		if !isFound || !slices.ContainsFunc(losses, func(loss GroupLoss) bool {
			return loss.ResolvedTimestamp < replaced.Timestamp && slices.Contains(loss.TableNames, current.GetKey())
		}) {
			continue
		}
		previous, err := catalog.DecodeDescriptor(replaced.Table.Id, replaced.Table.Version, replaced.Table.Definition)
		if err != nil {
			return nil, err
		}
		rewrites = append(rewrites, LostRewrite{current.GetKey(), buildKeptTable(schema, current, previous)})
	}
	return rewrites, nil
}

// buildKeptTable returns a table that has the rows of previous, and depends on nothing that may have been dropped since.
// Only the owner of current can use it.
func buildKeptTable(schema *catalog.Catalog, current, previous *catalog.Table) *catalog.Table {
	primary := previous.GetPrimaryIndex()
	formatName := func(ending string) string {
		ending = fmt.Sprintf("_recovered_%d%s", primary.ID, ending)
		return catalog.TruncateName(current.Name, catalog.MaxNameBytes-len(ending)) + ending
	}
	kept := &catalog.Table{
		Name: formatName(""), Properties: catalog.Properties{Schema: current.Schema, OwnerID: current.OwnerID},
		Indexes: []*catalog.Index{{ID: primary.ID, Name: formatName("_pkey"), Unique: true, IsConstraint: true, KeyColumns: primary.KeyColumns, BucketCount: primary.BucketCount}},
	}
	for position, old := range previous.Columns {
		isKey := slices.Contains(primary.ListKeyPositions(), position)
		column := catalog.Column{Name: old.Name, NotNull: isKey, Collation: old.Collation, Missing: old.Missing, Hidden: old.Hidden && !isKey, IsDropped: old.IsDropped}
		// A hidden key needs a sequence, which the table would share with current.
		for isTaken := old.Hidden && isKey; isTaken; _, isTaken = previous.FindColumn(column.Name) {
			column.Name += "_"
		}
		column.SetType(old.Type)
		if enum := old.Type.GetEnum(); enum != nil {
			dataType, isFound := schema.LookupType(enum.OID, -1)
			if !isFound {
				dataType, column.Comment = types.Text, describeEnumKeys(enum)
			}
			dataType.IsArray = old.Type.IsArray
			column.SetType(dataType)
		}
		kept.Columns = append(kept.Columns, column)
	}
	kept.BuildLayouts()
	return kept
}

func describeEnumKeys(enum *types.Enum) string {
	var pairs []string
	for _, member := range enum.Members {
		pairs = append(pairs, fmt.Sprintf("%q is %q", member.Key, member.Label))
	}
	return fmt.Sprintf("The stored values of the dropped type %s: %s", enum.SQLName, strings.Join(pairs, ", "))
}

func (c *Client) encodeKeptTables(ctx context.Context, rewrites []LostRewrite) (tables []*metapb.Table, _ error) {
	for _, rewrite := range rewrites {
		table := rewrite.KeptTable.Clone()
		err := callMeta(ctx, func(ctx context.Context) error {
			id, err := c.meta.ReserveCounter(ctx, metapb.CatalogIDCounter, 1, 0)
			table.ID = uint32(id)
			return err
		})
		if err != nil {
			return nil, err
		}
		change, err := ddl.NewTableChange(nil, table, false)
		if err != nil {
			return nil, err
		}
		tables = append(tables, change.Table)
	}
	return tables, nil
}
