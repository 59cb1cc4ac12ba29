package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"sync"
	"time"

	"ordex.invalid/ordex.git/internal/tools/sqlclient"
	"ordex.invalid/ordex.git/internal/tools/workload/shop"
)

// ExportClient is the speed at which an export's rows are consumed.
type ExportClient string

// The export clients.
const (
	FastClient ExportClient = "fast"
	// SlowClient reads ExportOptions.RowsPerSecond.
	SlowClient ExportClient = "slow"
	// StalledClient reads one row, stops for ExportOptions.StallDuration, and then reads the rest.
	StalledClient ExportClient = "stalled"
)

// ExportOptions configures Export.
type ExportOptions struct {
	DSNs []string
	// Client is FastClient by default.
	Client ExportClient
	// Count is the number of concurrent exports, 1 by default.
	Count int
	// RowsPerSecond is 10,000 by default.
	RowsPerSecond int64
	// A zero StallDuration lasts until the context ends.
	StallDuration time.Duration
	// MemoryBudget, if set, is the session's ordex.query_memory_budget, such as "4MB".
	MemoryBudget string
	// OnProgress is called with the number of orders verified since the last call, possibly concurrently.
	OnProgress func(orderCount int64)
}

// ExportResult sums one or more exports. All counted rows were verified.
type ExportResult struct {
	CompletedCount int64   `json:"completed_count"`
	ErrorCount     int64   `json:"error_count"`
	OrderCount     int64   `json:"order_count"`
	RowCount       int64   `json:"row_count"`
	Seconds        float64 `json:"seconds"`
	// RowsPerSecond is the mean rate of one export.
	RowsPerSecond float64 `json:"rows_per_second"`
}

func (r ExportResult) add(other ExportResult) ExportResult {
	r.CompletedCount += other.CompletedCount
	r.ErrorCount += other.ErrorCount
	r.OrderCount += other.OrderCount
	r.RowCount += other.RowCount
	r.Seconds += other.Seconds
	if r.Seconds > 0 {
		r.RowsPerSecond = float64(r.RowCount) / r.Seconds
	}
	return r
}

func (r ExportResult) String() string {
	return fmt.Sprintf("%d completed, %d failed, %d orders, %d rows, %.0f rows/s", r.CompletedCount, r.ErrorCount, r.OrderCount, r.RowCount, r.RowsPerSecond)
}

// Export runs the export query on the largest seller and verifies every row. If several exports
// fail, the error is a wrong answer if any is.
func Export(ctx context.Context, options ExportOptions) (ExportResult, error) {
	var total ExportResult
	options.Client = cmp.Or(options.Client, FastClient)
	if options.Client != FastClient && options.Client != SlowClient && options.Client != StalledClient {
		return total, fmt.Errorf("unknown export client %q; expected fast, slow or stalled", options.Client)
	}
	if len(options.DSNs) == 0 {
		return total, errNoDSN
	}
	s, err := OpenShop(ctx, options.DSNs[0])
	if err != nil {
		return total, err
	}
	var group sync.WaitGroup
	var mutex sync.Mutex
	for index := range max(options.Count, 1) {
		group.Go(func() {
			result, exportErr := runExport(ctx, s, options.DSNs[index%len(options.DSNs)], options)
			mutex.Lock()
			defer mutex.Unlock()
			if exportErr != nil {
				result.ErrorCount = 1
			}
			if err == nil || errors.Is(exportErr, ErrWrongAnswer) {
				err = exportErr
			}
			total = total.add(result)
		})
	}
	group.Wait()
	return total, err
}

func runExport(ctx context.Context, s *shop.Shop, dsn string, options ExportOptions) (ExportResult, error) {
	c, err := dialClient(ctx, dsn, false, []*statement{exportStatement})
	if err != nil {
		return ExportResult{}, err
	}
	defer c.close()
	if options.MemoryBudget != "" {
		if err := c.executeSQL("SET ordex.query_memory_budget = " + sqlclient.QuoteText(options.MemoryBudget)); err != nil {
			return ExportResult{}, err
		}
	}
	checker := exportChecker{shop: s, list: s.ListSellerOrders(shop.LargestSellerID)}
	consumer := exportConsumer{options: options, checker: &checker, clock: clock{start: time.Now()}}
	c.queue(exportStatement, argument{number: shop.LargestSellerID})
	_, err = c.execute(func(r *row) error { return consumer.consumeRow(ctx, r) })
	consumer.reportProgress()
	result := ExportResult{OrderCount: checker.orderCount, RowCount: consumer.rowCount, Seconds: consumer.clock.getElapsed().Seconds()}
	if err == nil {
		err = checker.checkEnd()
		if err != nil {
			return result, newWrongAnswer("end of the export: " + err.Error())
		}
		result.CompletedCount = 1
	}
	return result, err
}

// exportConsumer paces the reading of an export.
type exportConsumer struct {
	options                      ExportOptions
	checker                      *exportChecker
	clock                        clock
	rowCount, reportedOrderCount int64
}

func (e *exportConsumer) consumeRow(ctx context.Context, r *row) error {
	if err := e.checker.checkRow(r); err != nil {
		return newWrongAnswer(fmt.Sprintf("export, after %d rows: %v; row %s", e.rowCount, err, r))
	}
	const rowsPerStep = 1000
	e.rowCount++
	if e.rowCount%rowsPerStep != 1 {
		return nil
	}
	e.reportProgress()
	switch {
	case e.options.Client == SlowClient:
		e.clock.sleepUntil(ctx, time.Duration(e.rowCount)*time.Second/time.Duration(cmp.Or(e.options.RowsPerSecond, 10_000)))
	case e.options.Client == StalledClient && e.rowCount == 1:
		sleep(ctx, cmp.Or(e.options.StallDuration, math.MaxInt64))
	}
	return ctx.Err()
}

func (e *exportConsumer) reportProgress() {
	if e.options.OnProgress != nil {
		e.options.OnProgress(e.checker.orderCount - e.reportedOrderCount)
		e.reportedOrderCount = e.checker.orderCount
	}
}

// exportChecker verifies an export, which has the initial orders in ascending rank and then the
// checkouts and the orders whose created_at was changed. The order of an order's lines is unspecified.
type exportChecker struct {
	shop       *shop.Shop
	list       shop.OrderList
	nextRank   int64
	orderCount int64
	// movedIDs holds the orders that were absent at their rank and must still appear.
	movedIDs map[int64]struct{}

	current   shop.Order
	createdAt int64
	lineMask  uint
	scratch   []byte
}

func (e *exportChecker) checkRow(r *row) error {
	if len(r.values) != 5 {
		return fmt.Errorf("a row has %d columns; expected 5", len(r.values))
	}
	id, createdAt, lineNumber := r.getInt64(0), r.getTime(1), r.getInt32(3)
	if e.orderCount == 0 || id != e.current.ID || createdAt != e.createdAt {
		if err := e.startOrder(id, createdAt); err != nil {
			return err
		}
	}
	if lineNumber < 1 || lineNumber > int64(e.current.LineCount) || e.lineMask>>lineNumber&1 != 0 {
		return fmt.Errorf("line %d of order %d is repeated or does not exist", lineNumber, id)
	}
	e.lineMask |= 1 << lineNumber
	e.scratch = e.shop.AppendProductName(e.scratch[:0], e.shop.GetLineItem(id, int32(lineNumber)).ProductID)
	if r.getInt64(2) != e.current.TotalCents || string(r.values[4]) != string(e.scratch) {
		return fmt.Errorf("line %d of order %d should have total %d and product %q", lineNumber, id, e.current.TotalCents, e.scratch)
	}
	return nil
}

func (e *exportChecker) startOrder(id, createdAt int64) error {
	if err := e.checkLinesComplete(); err != nil {
		return err
	}
	if !e.shop.IsOrderID(id) || createdAt <= e.createdAt {
		return fmt.Errorf("order %d is repeated, out of order or does not exist", id)
	}
	e.current = e.shop.GetOrder(id)
	e.createdAt = createdAt
	e.lineMask = 0
	e.orderCount++
	if e.current.SellerID != shop.LargestSellerID || !isValidCreatedAt(&e.current, createdAt) {
		return fmt.Errorf("order %d has seller %d and created_at %d", id, e.current.SellerID, e.current.CreatedAt)
	}
	if createdAt < shop.FirstWriteTime {
		return e.skipToRank(e.current.SellerRank)
	}
	if err := e.skipToRank(e.list.Count); err != nil {
		return err
	}
	if _, isMoved := e.movedIDs[id]; !isMoved && e.current.Mutability != shop.Checkout {
		return fmt.Errorf("order %d appears with two values of created_at", id)
	}
	delete(e.movedIDs, id)
	return nil
}

func (e *exportChecker) skipToRank(rank int64) error {
	for ; e.nextRank < rank; e.nextRank++ {
		id := e.list.GetOrderID(e.nextRank)
		if e.shop.GetOrderTraits(id).Mutability != shop.TimeMutable {
			return fmt.Errorf("order %d is missing", id)
		}
		if e.movedIDs == nil {
			e.movedIDs = map[int64]struct{}{}
		}
		e.movedIDs[id] = struct{}{}
	}
	e.nextRank = rank + 1
	return nil
}

func (e *exportChecker) checkLinesComplete() error {
	if lineCount := bits.OnesCount(e.lineMask); lineCount != int(e.current.LineCount) {
		return fmt.Errorf("order %d has %d of its %d lines", e.current.ID, lineCount, e.current.LineCount)
	}
	return nil
}

func (e *exportChecker) checkEnd() error {
	if err := cmp.Or(e.checkLinesComplete(), e.skipToRank(e.list.Count)); err != nil {
		return err
	}
	for id := range e.movedIDs {
		return fmt.Errorf("order %d is missing", id)
	}
	return nil
}
