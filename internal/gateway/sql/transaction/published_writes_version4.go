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

// needsSummary is false if no publication can have the statement's changes.
func (t *Transaction) needsSummary(definition catalog.PublishedDefinition) bool {
	return definition.IsPublished() || t.schemaChanges != nil && len(t.committedSchema.ListPublications()) > 0
}

// checkNetEffects refuses a commit after which a subscriber could have other rows than after its statements. It needs a logical slot for that.
func (t *Transaction) checkNetEffects(ctx context.Context) error {
	summaries := t.effects.written.published.summaries.List
	refusal := checkOmittedOperations(summaries)
	if refusal == nil && len(summaries) > 0 && t.schemaChanges != nil {
		if _, err := t.GetCatalog(ctx); err != nil {
			return err
		}
		for index := 0; index < len(summaries) && refusal == nil; index++ {
			refusal = checkFinalDefinition(&summaries[index], t.committedSchema, t.schema)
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

// publishedRows follows the rows that a transaction changes in one table of a publication.
type publishedRows struct {
	// isChanged reports any published change of a row.
	isChanged bool
	// changedKeys have a published insert or update. The net effect on overwrittenKeys is sent wrongly, which refusal describes.
	changedKeys, overwrittenKeys map[uint64]bool
	refusal                      error
	// Without published inserts, a subscriber keeps the rows of deletedKeys, which have an omitted deletion, or any row if isAnyKeyDeleted.
	// The net effect of a later change of such a key is an insert, which is not sent.
	deletedKeys     map[uint64]bool
	isAnyKeyDeleted bool
}

func newPublishedRows() *publishedRows {
	return &publishedRows{changedKeys: map[uint64]bool{}, overwrittenKeys: map[uint64]bool{}, deletedKeys: map[uint64]bool{}}
}

// add fails if no later operation can correct the difference that an omitted one makes.
func (r *publishedRows) add(summary *mutation.Summary, member catalog.Membership) error {
	table := summary.Definition.Table
	isPublished := func(operation catalog.Operation) bool { return slices.Contains(member.Operations, operation) }
	newRefusal := func(operation catalog.Operation) error {
		return ddl.NewNetEffectError(fmt.Sprintf("changing a row of table %q twice in one transaction", table.Name),
			fmt.Sprintf("Publication %q omits the %s, and cannot send the other change without it.", member.PublicationName, operation))
	}
	addOverwrittenKey := func(keyHash uint64, omitted catalog.Operation) {
		if len(r.overwrittenKeys) == 0 {
			r.refusal = newRefusal(omitted)
		}
		r.overwrittenKeys[keyHash] = true
	}
	omitsInserts := !isPublished(catalog.PublishInsert)
	if slices.Contains(summary.Operations, catalog.PublishTruncate) {
		if r.isChanged && !isPublished(catalog.PublishTruncate) {
			return newRefusal(catalog.PublishTruncate)
		}
		*r = *newPublishedRows()
		r.isAnyKeyDeleted = omitsInserts && !isPublished(catalog.PublishTruncate)
		return nil
	}
	if r.isAnyKeyDeleted && omitsInserts && slices.ContainsFunc(summary.Operations, isPublished) {
		return newRefusal(catalog.PublishInsert)
	}
	for _, change := range summary.RowChanges {
		switch operation := summary.Operations[change.OperationIndex]; {
		case isPublished(operation):
			r.isChanged, r.changedKeys[change.KeyHash] = true, operation != catalog.PublishDelete
			// With another identity, a subscriber that lacks an update may not find the row.
			if operation == catalog.PublishDelete && table.ReplicaIdentity == catalog.ReplicaIdentityDefault {
				delete(r.overwrittenKeys, change.KeyHash)
			} else if r.deletedKeys[change.KeyHash] {
				addOverwrittenKey(change.KeyHash, catalog.PublishInsert)
			}
		case operation != catalog.PublishInsert && r.changedKeys[change.KeyHash]:
			addOverwrittenKey(change.KeyHash, operation)
		case operation == catalog.PublishDelete && omitsInserts:
			r.deletedKeys[change.KeyHash] = true
		}
	}
	for _, operation := range summary.UnrecordedOperations {
		switch {
		case isPublished(operation) && (r.isAnyKeyDeleted || len(r.deletedKeys) > 0):
			return newRefusal(catalog.PublishInsert)
		case isPublished(operation):
			r.isChanged = true
		case r.isChanged && operation != catalog.PublishInsert:
			return newRefusal(operation)
		case operation == catalog.PublishDelete && omitsInserts:
			r.isAnyKeyDeleted = true
		}
	}
	r.isChanged = r.isChanged || slices.ContainsFunc(summary.Operations, isPublished)
	return nil
}

// checkOmittedOperations fails if an operation that a publication omits has undone or replaced one that it has, unless a published one removes that row.
func checkOmittedOperations(summaries []mutation.Summary) error {
	type publishedTable struct {
		publicationName string
		tableID         uint32
	}
	rowsByTable := map[publishedTable]*publishedRows{}
	for _, summary := range summaries {
		table := summary.Definition.Table
		for _, member := range summary.Definition.Memberships {
			key := publishedTable{member.PublicationName, table.ID}
			isPublished := func(operation catalog.Operation) bool { return slices.Contains(member.Operations, operation) }
			if hasUpdates := isPublished(catalog.PublishUpdate); summary.ChangesKey && (isPublished(catalog.PublishInsert) != hasUpdates || isPublished(catalog.PublishDelete) != hasUpdates) {
				return ddl.NewNetEffectError(fmt.Sprintf("changing a primary key of table %q", table.Name),
					fmt.Sprintf("Publication %q omits operations, so it cannot send the update as a deletion and an insert.", member.PublicationName))
			}
			if rowsByTable[key] == nil {
				rowsByTable[key] = newPublishedRows()
			}
			if err := rowsByTable[key].add(&summary, member); err != nil {
				return err
			}
		}
	}
	for _, rows := range rowsByTable {
		if len(rows.overwrittenKeys) > 0 {
			return rows.refusal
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
