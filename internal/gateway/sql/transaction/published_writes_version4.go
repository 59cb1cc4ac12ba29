package transaction

import (
	"context"
	"fmt"
	"slices"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/gateway/changelog"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/ddl"
	"ordex.invalid/ordex.git/internal/gateway/sql/mutation"
)

// A transaction that began at cluster version 4 is published as its net effect on each row, under the definitions of its commit.

// addSummary returns nil if no publication can have the statement's changes.
func (t *Transaction) addSummary(definition catalog.PublishedDefinition) *mutation.Summary {
	if !definition.IsPublished() && (t.schemaChanges == nil || len(t.committedSchema.ListPublications()) == 0) {
		return nil
	}
	published := &t.effects.written.published
	summary := mutation.NewSummary(definition, published.summaries)
	published.summaries = append(published.summaries, summary)
	return summary
}

// checkNetEffects refuses a commit after which a subscriber could have other rows than after its statements. It needs a logical slot for that.
func (t *Transaction) checkNetEffects(ctx context.Context) error {
	summaries := t.effects.written.published.summaries
	refusal := checkOmittedOperations(summaries)
	if refusal == nil && len(summaries) > 0 && t.schemaChanges != nil {
		if _, err := t.GetCatalog(ctx); err != nil {
			return err
		}
		for index := 0; index < len(summaries) && refusal == nil; index++ {
			refusal = checkFinalDefinition(summaries[index], t.committedSchema, t.schema)
		}
	}
	if refusal == nil {
		return nil
	}
	slots, err := changelog.NewClient(t.services.Client.Cluster).ListSlots(ctx)
	if slices.ContainsFunc(slots, func(slot *metapb.Slot) bool {
		return slot.IsLogical() && slot.State != metapb.SlotState_SLOT_STATE_INVALID
	}) {
		return refusal
	}
	return err
}

// checkOmittedOperations fails if an operation that a publication omits has undone or replaced one that it has.
func checkOmittedOperations(summaries []*mutation.Summary) error {
	type publishedRow struct {
		publicationName string
		keyHash         uint64
	}
	type publishedTable struct {
		publicationName string
		tableID         uint32
	}
	// changedRows have a published insert or update, and changedTables any published change of a row.
	changedRows, changedTables := map[publishedRow]bool{}, map[publishedTable]bool{}
	for _, summary := range summaries {
		table := summary.Definition.Table
		for _, member := range summary.Definition.Memberships {
			name := member.PublicationName
			isPublished := func(operation catalog.Operation) bool { return slices.Contains(member.Operations, operation) }
			if hasUpdates := isPublished(catalog.PublishUpdate); summary.ChangesKey && (isPublished(catalog.PublishInsert) != hasUpdates || isPublished(catalog.PublishDelete) != hasUpdates) {
				return ddl.NewNetEffectError(fmt.Sprintf("changing a primary key of table %q", table.Name),
					fmt.Sprintf("Publication %q omits operations, so it cannot send the update as a deletion and an insert.", name))
			}
			for _, operation := range summary.Operations {
				isOverwritten := false
				switch {
				case operation == catalog.PublishTruncate:
					isOverwritten = !isPublished(operation) && changedTables[publishedTable{name, table.ID}]
					changedTables[publishedTable{name, table.ID}] = false
				case isPublished(operation):
					changedTables[publishedTable{name, table.ID}] = true
					for _, keyHash := range summary.KeyHashes[operation] {
						changedRows[publishedRow{name, keyHash}] = operation != catalog.PublishDelete
					}
				case operation != catalog.PublishInsert:
					isOverwritten = summary.OmitsKeys && changedTables[publishedTable{name, table.ID}] ||
						slices.ContainsFunc(summary.KeyHashes[operation], func(keyHash uint64) bool { return changedRows[publishedRow{name, keyHash}] })
				}
				if isOverwritten {
					return ddl.NewNetEffectError(fmt.Sprintf("changing a row of table %q twice in one transaction", table.Name),
						fmt.Sprintf("Publication %q omits the later %s, and cannot send the earlier change without it.", name, operation))
				}
			}
		}
	}
	return nil
}

// checkFinalDefinition fails if final publishes the changes of summary differently. committed is the catalog without the transaction's changes.
func checkFinalDefinition(summary *mutation.Summary, committed, final *catalog.Catalog) error {
	table := summary.Definition.Table
	// No subscriber has a table before it is committed as part of a publication.
	committedTable, isCommitted := committed.GetEntry(table.ID).(*catalog.Table)
	if !isCommitted {
		return nil
	}
	var finalDefinition catalog.PublishedDefinition
	if finalTable, exists := final.GetEntry(table.ID).(*catalog.Table); exists {
		finalDefinition = final.GetPublishedDefinition(finalTable)
	}
	for _, member := range committed.GetPublishedDefinition(committedTable).Memberships {
		written, sent := findMembership(summary.Definition, member.PublicationName), findMembership(finalDefinition, member.PublicationName)
		for _, operation := range summary.Operations {
			isExpected := slices.Contains(written.Operations, operation)
			isComplete := isExpected == slices.Contains(sent.Operations, operation)
			if isComplete && isExpected {
				holder, isNameTaken := committed.GetTable(finalDefinition.Table.GetKey())
				isComplete = (!isNameTaken || holder.ID == table.ID) &&
					(operation == catalog.PublishTruncate || written.HasSameFilter(sent) && !losesColumn(summary, committedTable, finalDefinition.Table, written, sent))
			}
			if !isComplete {
				return ddl.NewNetEffectError(fmt.Sprintf("writing table %q and then changing it or its publication in one transaction", table.Name),
					fmt.Sprintf("Publication %q could not send the %s as its statement made it.", member.PublicationName, operation))
			}
		}
	}
	return nil
}

// findMembership returns the zero value unless the publication has the table.
func findMembership(definition catalog.PublishedDefinition, publicationName string) catalog.Membership {
	for _, member := range definition.Memberships {
		if member.PublicationName == publicationName {
			return member
		}
	}
	return catalog.Membership{}
}

// losesColumn reports whether sent lacks a published column that summary has used, and that is older than the transaction. Another column may take its name.
func losesColumn(summary *mutation.Summary, committed, final *catalog.Table, written, sent catalog.Membership) bool {
	table := summary.Definition.Table
	writtenColumns, sentColumns, sentNames := written.ListColumns(table), sent.ListColumns(final), sent.ListColumnNames(final)
	return slices.ContainsFunc(summary.UsedColumns, func(position int) bool {
		return position < len(committed.Columns) && slices.Contains(writtenColumns, position) &&
			!slices.Contains(sentColumns, position) && !slices.Contains(sentNames, table.Columns[position].Name)
	})
}
