package transaction

import (
	"context"
	"slices"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/ddl"
	"ordex.invalid/ordex.git/internal/gateway/sql/mutation"
)

// publishedWrites has what the events of a transaction refer to, and the events that only its commit writes.
type publishedWrites struct {
	// definitions has each published table as the statements have found it.
	definitions []catalog.PublishedDefinition
	truncations []mutation.Event
	// summaries replace both if the transaction cannot write events.
	summaries mutation.Summaries
}

func (w *publishedWrites) addDefinition(definition catalog.PublishedDefinition) (index uint64) {
	for index, known := range slices.Backward(w.definitions) {
		if known.Equal(definition) {
			return uint64(index)
		}
	}
	w.definitions = append(w.definitions, definition)
	return uint64(len(w.definitions) - 1)
}

// checkPublications follows the lock of a written table, and refuses a snapshot that lacks a change of its publications.
func (t *Transaction) checkPublications(ctx context.Context, table *catalog.Table) error {
	// Only a lock that has followed that of the change brings its commit to the gateway's view.
	if t.isNewInSchema(table.ID) {
		if _, err := t.services.Client.RefreshView(ctx); err != nil {
			return err
		}
	}
	err := t.services.Schemas.CheckPublications(t.committedSchema, t.schema, table)
	if sqlerror.HasCode(err, pgerrcode.SerializationFailure) && t.MayChangeSnapshot() {
		return kv.ErrRestartStatement
	}
	return err
}

// checkEmptiedTable is checkPublications for a schema statement, which does not restart. With its own snapshot, it may count as
// earlier than a concurrent change of a publication. The lock of a table that is not new in its schema has included the check.
func (t *Transaction) checkEmptiedTable(ctx context.Context, table *catalog.Table) error {
	if !t.isNewInSchema(table.ID) || t.MayChangeSnapshot() {
		return nil
	}
	return t.checkPublications(ctx, table)
}

func (t *Transaction) isNewInSchema(tableID uint32) bool {
	return t.schemaChanges != nil && (t.schemaChanges.HasCreated(tableID) || t.schemaChanges.HasMoved(tableID))
}

// IsPublished reports whether a publication of the statement's catalog has table.
func (t *Transaction) IsPublished(table *catalog.Table) bool {
	return t.schema.GetPublishedDefinition(table).IsPublished()
}

// GetEventSource precedes a statement's writes of table.
func (t *Transaction) GetEventSource(table *catalog.Table) (source mutation.EventSource) {
	definition, published := t.schema.GetPublishedDefinition(table), &t.effects.written.published
	if !t.GetWrites().AcceptsEvents() {
		if t.needsSummary(definition) {
			source.Summaries, source.SummaryIndex = &published.summaries, published.summaries.BeginStatement(definition)
		}
	} else if definition.IsPublished() {
		source.IsPublished, source.DefinitionIndex = true, published.addDefinition(definition)
	}
	if len(published.definitions) > 0 {
		source.Escrow = t.GetWrites()
	}
	return source
}

// addTruncation follows a successful TRUNCATE.
func (t *Transaction) addTruncation(ctx context.Context, truncation ddl.Truncation) error {
	number, published := mutation.NewEventNumber(), &t.effects.written.published
	for _, definition := range truncation.Definitions {
		if err := t.checkEmptiedTable(ctx, definition.Table); err != nil {
			return err
		}
		if !t.GetWrites().AcceptsEvents() {
			if t.needsSummary(definition) {
				published.summaries.AddTruncation(definition)
			}
		} else if definition.IsPublished() {
			published.truncations = append(published.truncations, mutation.Event{
				Number: number, Kind: mutation.EventTruncate, DefinitionIndex: published.addDefinition(definition), Value: []byte{truncation.Options},
			})
		}
	}
	if len(published.truncations) == 0 {
		return nil
	}
	return t.schemaChanges.StageIndexes(ctx)
}

// writeTableEvents precedes the commit of schema changes, whose catalog may not describe the transaction's earlier writes.
func (t *Transaction) writeTableEvents(ctx context.Context) error {
	published := t.effects.written.published
	// A commit without any event is decoded from its index entries, although their table may have joined a publication after them.
	if index := slices.IndexFunc(t.effects.written.tables, t.mayBePublishedAtCommit); len(published.definitions) == 0 && index >= 0 {
		published.definitions = []catalog.PublishedDefinition{{Table: t.effects.written.tables[index]}}
	}
	if len(published.definitions) == 0 || !t.GetWrites().AcceptsEvents() {
		return nil
	}
	if _, err := t.GetCatalog(ctx); err != nil {
		return err
	}
	t.BeginWrites(kv.Statement{IsPlainInsert: true})
	writer := mutation.Writer{Sink: t.writes}
	for _, event := range published.truncations {
		writer.WriteTableEvent(published.definitions[event.DefinitionIndex].Table, event)
	}
	for index, definition := range published.definitions {
		encoded, err := definition.Encode()
		if err != nil {
			return err
		}
		writer.WriteTableEvent(definition.Table, mutation.Event{Number: mutation.NewEventNumber(), Kind: mutation.EventDefinition, DefinitionIndex: uint64(index), Value: encoded})
		if err := t.writes.FlushIfFull(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (t *Transaction) mayBePublishedAtCommit(written *catalog.Table) bool {
	schema := t.schemaChanges.GetCatalog()
	table, exists := schema.GetEntry(written.ID).(*catalog.Table)
	return exists && (t.schemaChanges.HasMoved(table.ID) || schema.GetPublishedDefinition(table).IsPublished())
}

// HasSchemaChanges reports whether a schema statement has run. The commit may then write events, so the last statement must end before it.
func (t *Transaction) HasSchemaChanges() bool { return t.schemaChanges != nil }
