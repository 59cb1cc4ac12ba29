package migrate

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/copyformat"
)

// minCommitInterval lets the changes of a quiet source share statements.
const minCommitInterval = 50 * time.Millisecond

var errStopPositionReached = errors.New("the stop position is reached")

// applyBatches owns the session's target and state.
func (s *session) applyBatches(ctx context.Context, batches <-chan *batch, stopPosition pglogrepl.LSN, progress *streamProgress) error {
	var checkTime time.Time
	for b := range batches {
		startTime, firstCommitTime, changeCount := time.Now(), b.firstCommitTime, 0
		if startTime.Sub(checkTime) >= statusInterval {
			checkTime = startTime
			if _, err := s.checkTargetNotRecovered(ctx); err != nil {
				return err
			}
		}
		err := s.updateState(ctx, func(next *state) error {
			for staged := (stagingTables{}); b != nil; b = <-batches {
				if err := s.applyBatch(ctx, b, staged); err != nil {
					return err
				}
				if changeCount += b.changeCount; changeCount > 0 {
					progress.changeCount.Add(int64(b.changeCount))
					progress.lag.Store(int64(time.Since(firstCommitTime)))
					next.changedPosition = b.endPosition
				}
				if next.appliedPosition, next.lastCommit = b.endPosition, b.lastCommit; b.endPosition != 0 {
					return staged.returnRows(ctx, s.target)
				}
			}
			return context.Canceled
		})
		if err != nil {
			return err
		}
		progress.position.Store(uint64(b.endPosition))
		if b.endPosition == stopPosition {
			return errStopPositionReached
		}
		if err := wait.Sleep(ctx, minCommitInterval-time.Since(startTime)); err != nil {
			return err
		}
	}
	return nil
}

func (s *session) applyBatch(ctx context.Context, b *batch, staged stagingTables) error {
	for _, original := range b.truncations {
		for _, t := range staged.extendTruncation(original) {
			if err := t.apply(ctx, s.target); err != nil {
				return fmt.Errorf("apply a TRUNCATE to %s: %w", strings.Join(original.tableNames, ", "), err)
			}
		}
	}
	for t, changes := range b.changes {
		err := staged.redirectChanges(ctx, s.target, changes, b.endPosition == 0)
		if err == nil {
			err = changes.apply(ctx, s.target)
		}
		if err != nil {
			return fmt.Errorf("apply changes to table %s: %w", t.Name, err)
		}
	}
	return nil
}

// apply deletes the rows if the target refuses TRUNCATE. It does for a referenced table, but the source may have been
// without the foreign key at that time, and does not publish an unlogged table.
func (t truncation) apply(ctx context.Context, target *pgx.Conn) error {
	if t.condition != "" {
		return executeDefinition(ctx, target, "DELETE FROM "+t.tableNames[0]+" WHERE "+t.condition)
	}
	err := executeStatement(ctx, target, "SAVEPOINT truncation; TRUNCATE "+strings.Join(t.tableNames, ", ")+"; RELEASE truncation")
	if !hasCode(err, pgerrcode.FeatureNotSupported) {
		return err
	}
	return executeStatement(ctx, target, "ROLLBACK TO truncation; RELEASE truncation; DELETE FROM "+strings.Join(t.tableNames, "; DELETE FROM "))
}

func (c *tableChanges) apply(ctx context.Context, target *pgx.Conn) error {
	var inputs []io.Reader
	isSelfContained := func(i *insertion) bool { return i.copyCount == 0 || i.values.isComplete() }
	if incomplete := slices.DeleteFunc(slices.Clone(c.insertions), isSelfContained); len(incomplete) > 0 {
		// The size of the batch does not bound that of the unchanged values.
		file, err := os.CreateTemp("", "ordex-migrate-")
		if err != nil {
			return err
		}
		defer file.Close()
		if err := os.Remove(file.Name()); err != nil {
			return err
		}
		if err := c.completeRows(ctx, target, incomplete, file); err != nil {
			return err
		}
		inputs = append(inputs, io.NewSectionReader(file, 0, math.MaxInt64))
	}
	updates := c.takeUpdates()
	if err := c.deleteRows(ctx, target); err != nil {
		return err
	}
	if err := c.updateRows(ctx, target, updates); err != nil {
		return err
	}
	var data bytes.Buffer
	writer := newRowWriter(&data, len(c.Columns))
	for _, inserted := range c.insertions {
		for index := 0; index < inserted.copyCount && inserted.values.isComplete(); index++ {
			if err := writer.writeRow(inserted.values); err != nil {
				return err
			}
		}
	}
	if inputs == nil && data.Len() == 0 {
		return nil
	}
	_, err := target.PgConn().CopyFrom(ctx, io.MultiReader(append(inputs, &data)...), fmt.Sprintf("COPY %s (%s) FROM STDIN", c.Name, formatColumnNames(c.Columns, "")))
	return err
}

// rowList is a FROM item k with the first columns of some rows, and k.n with their numbers from 1.
type rowList struct {
	fromItem  string
	arguments []any
	// values has the expression of each column. joinCondition equates those of the identity with the columns of t.
	values        []string
	joinCondition string
}

func (t *table) newRowList(rows []row) (list rowList) {
	var parameters, names, equalities []string
	for index, c := range t.Columns[:len(rows[0])] {
		texts := make(pgtype.FlatArray[pgtype.Text], len(rows))
		for rowIndex, values := range rows {
			if !values[index].IsNull() {
				texts[rowIndex] = pgtype.Text{String: values[index].Text(), Valid: true}
			}
		}
		list.arguments = append(list.arguments, texts)
		list.values = append(list.values, fmt.Sprintf("k.c%d::%s", index, c.Type))
		parameters = append(parameters, fmt.Sprintf("$%d::text[]", index+1))
		names = append(names, fmt.Sprintf("c%d", index))
		equalities = append(equalities, "t."+quoteName(c.Name)+" = "+list.values[index])
	}
	list.fromItem = fmt.Sprintf("unnest(%s) WITH ORDINALITY AS k (%s, n)", strings.Join(parameters, ", "), strings.Join(names, ", "))
	list.joinCondition = strings.Join(equalities[:len(t.getIdentityColumns())], " AND ")
	return list
}

// visitRows calls visit with the text of each row of query, which is valid during the call.
func visitRows(ctx context.Context, target *pgx.Conn, query string, arguments []any, visit func(row) error) error {
	rows, _ := target.Query(ctx, query, append([]any{pgx.QueryResultFormats{pgx.TextFormatCode}}, arguments...)...) // Err returns the error.
	defer rows.Close()
	for rows.Next() {
		values := make(row, len(rows.RawValues()))
		for index, text := range rows.RawValues() {
			if text != nil {
				values[index] = types.NewBytes(text)
			}
		}
		if err := visit(values); err != nil {
			return err
		}
	}
	return rows.Err()
}

func checkFoundCount(foundCount, expectedCount int) error {
	if foundCount == expectedCount {
		return nil
	}
	return fmt.Errorf("the target has %d of the %d rows that the source has changed, so another client has written to it. Run 'ordex migrate cancel' and start again",
		foundCount, expectedCount)
}

// completeRows writes the rows of incomplete, with the unchanged values of their origins.
func (c *tableChanges) completeRows(ctx context.Context, target *pgx.Conn, incomplete []*insertion, file io.Writer) error {
	origins := make([]row, len(incomplete))
	for index, inserted := range incomplete {
		origins[index] = inserted.origin
	}
	list, output, foundCount := c.newRowList(origins), bufio.NewWriter(file), 0
	writer := newRowWriter(output, len(c.Columns))
	query := fmt.Sprintf("SELECT k.n, %s FROM %s JOIN %s AS t ON %s", formatColumnNames(c.Columns, "t."), list.fromItem, c.Name, list.joinCondition)
	err := visitRows(ctx, target, query, list.arguments, func(found row) error {
		foundCount++
		number, err := strconv.Atoi(found[0].Text())
		if err != nil {
			return err
		}
		values := slices.Clone(incomplete[number-1].values)
		values.fillFrom(found[1:])
		return writer.writeRow(values)
	})
	return cmp.Or(err, checkFoundCount(foundCount, len(incomplete)), output.Flush())
}

// takeUpdates removes the deletions whose keys are inserted again, and returns those insertions.
func (c *tableChanges) takeUpdates() (updates []*insertion) {
	if len(c.getIdentityColumns()) == len(c.Columns) {
		return nil
	}
	c.deletions = slices.DeleteFunc(c.deletions, func(key row) bool {
		inserted := c.insertionsByIdentity[key.encode()]
		isUpdate := inserted != nil && inserted.copyCount == 1 && inserted.values.isComplete()
		if isUpdate {
			updates = append(updates, inserted)
		}
		return isUpdate
	})
	return updates
}

// updateRows spares the index entries that do not change. The target refuses the UPDATE if rows exchange unique values,
// or a column is GENERATED ALWAYS AS IDENTITY. The rows are then deleted and inserted after all.
func (c *tableChanges) updateRows(ctx context.Context, target *pgx.Conn, updates []*insertion) error {
	if len(updates) == 0 {
		return nil
	}
	rows, keys := make([]row, len(updates)), make([]row, len(updates))
	for index, update := range updates {
		rows[index], keys[index] = update.values, c.getIdentity(update.values)
	}
	list := c.newRowList(rows)
	var assignments []string
	for index := len(c.Key); index < len(c.Columns); index++ {
		assignments = append(assignments, quoteName(c.Columns[index].Name)+" = "+list.values[index])
	}
	if err := executeStatement(ctx, target, "SAVEPOINT before_update"); err != nil {
		return err
	}
	tag, err := target.Exec(ctx, fmt.Sprintf("UPDATE %s AS t SET %s FROM %s WHERE %s", c.Name, strings.Join(assignments, ", "), list.fromItem, list.joinCondition), list.arguments...)
	if hasCode(err, pgerrcode.UniqueViolation, pgerrcode.GeneratedAlways, pgerrcode.ProgramLimitExceeded, pgerrcode.OutOfMemory) {
		if err := executeStatement(ctx, target, "ROLLBACK TO before_update; RELEASE before_update"); err != nil {
			return err
		}
		c.deletions = keys
		return c.deleteRows(ctx, target)
	}
	if err := cmp.Or(err, checkFoundCount(int(tag.RowsAffected()), len(updates))); err != nil {
		return err
	}
	for _, update := range updates {
		update.copyCount = 0
	}
	return executeStatement(ctx, target, "RELEASE before_update")
}

// rowSelection finds rows of a table with the alias t. Its fromItem may be empty.
type rowSelection struct {
	fromItem, condition string
	arguments           []any
}

// formatClauses returns the end of a statement, in which keyword introduces a further FROM item.
func (s rowSelection) formatClauses(keyword string) string {
	if s.fromItem == "" {
		return " WHERE " + s.condition
	}
	return keyword + " " + s.fromItem + " WHERE " + s.condition
}

// selectRows takes identities. Without a key, it finds rows by a digest of their text, since a value may be NULL or have no equality.
func (t *table) selectRows(ctx context.Context, target *pgx.Conn, rows []row) (rowSelection, error) {
	list := t.newRowList(rows)
	if t.Key != nil {
		return rowSelection{list.fromItem, list.joinCondition, list.arguments}, nil
	}
	formatDigest := func(values []string) string {
		return "md5(ARRAY[" + strings.Join(values, "::text, ") + "::text]::text)"
	}
	digests, err := queryValues[string](ctx, target, "SELECT "+formatDigest(list.values)+" FROM "+list.fromItem, list.arguments...)
	names := listColumnNames(t.Columns)
	indexedIndex := slices.Index(names, t.IndexedColumn)
	for index, name := range names {
		names[index] = quoteName(name)
	}
	selection := rowSelection{condition: formatDigest(names) + " = ANY ($1)", arguments: []any{digests}}
	if indexedIndex >= 0 && !strings.HasSuffix(t.Columns[indexedIndex].Type, "]") &&
		!slices.ContainsFunc(rows, func(deleted row) bool { return deleted[indexedIndex].IsNull() }) {
		selection.condition += fmt.Sprintf(" AND %s IN (SELECT value::%s FROM unnest($2::text[]) AS k (value))", names[indexedIndex], t.Columns[indexedIndex].Type)
		selection.arguments = append(selection.arguments, list.arguments[indexedIndex])
	}
	return selection, err
}

// deleteRows adds insertions to a table without a key. SQL cannot delete some of several equal rows, so it deletes all, and restores the surplus.
func (c *tableChanges) deleteRows(ctx context.Context, target *pgx.Conn) error {
	if len(c.deletions) == 0 {
		return nil
	}
	selection, err := c.selectRows(ctx, target, c.deletions)
	if err != nil {
		return err
	}
	statement := "DELETE FROM " + c.Name + " AS t" + selection.formatClauses(" USING")
	if c.Key != nil {
		tag, err := target.Exec(ctx, statement, selection.arguments...)
		return cmp.Or(err, checkFoundCount(int(tag.RowsAffected()), len(c.deletions)))
	}
	foundCount, remainingCounts := 0, map[string]int{}
	for _, deleted := range c.deletions {
		remainingCounts[deleted.encode()]++
	}
	err = visitRows(ctx, target, statement+" RETURNING "+formatColumnNames(c.Columns, ""), selection.arguments, func(deleted row) error {
		if identity := deleted.encode(); remainingCounts[identity] > 0 {
			remainingCounts[identity]--
			foundCount++
			return nil
		}
		for index, value := range deleted {
			deleted[index] = value.Clone()
		}
		c.insertRow(deleted, nil)
		return nil
	})
	return cmp.Or(err, checkFoundCount(foundCount, len(c.deletions)))
}

// rowWriter writes rows in COPY's text format.
type rowWriter struct {
	output    lineWriter
	formatter *copyformat.Writer
	line      []byte
}

func newTextConfig(columnCount int) *copyformat.Config {
	config, _ := copyformat.NewConfig("", slices.Repeat([]copyformat.Column{{Type: types.Text}}, columnCount), nil, false) // Only options can be invalid.
	return config
}

func newRowWriter(output io.Writer, columnCount int) *rowWriter {
	return &rowWriter{output: lineWriter{output}, formatter: copyformat.NewWriter(newTextConfig(columnCount), &types.Environment{})}
}

func (w *rowWriter) writeRow(values row) (err error) {
	if w.line, err = w.formatter.AppendRow(w.line[:0], values); err == nil {
		_, err = w.output.Write(w.line)
	}
	return err
}
