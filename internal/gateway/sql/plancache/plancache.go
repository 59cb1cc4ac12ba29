// Package plancache keeps parsed and planned statements for all sessions of a gateway.
//
// A query string is looked up by its text without its literals, which parser.Scanner computes in
// one pass, so that SQL with varying literals is parsed and planned once. The planner decides which
// literals become parameters. A plan applies to a text only if all its other literals, such as
// ORDER BY 1 or varchar(10), are the same, so a wrong guess costs time but never changes a result.
package plancache

import (
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	pg "github.com/pganalyze/pg_query_go/v6"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/sql/parser"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
	"ordex.invalid/ordex.git/internal/gateway/sql/statistics"
)

const (
	// A syntax tree is estimated to take baseBytes, plus bytesPerToken for each token.
	baseBytes     = 1024
	bytesPerToken = 224
	// At its peak, parsing takes this much for each token and each byte of the text, in C and in Go.
	parseBytesPerToken, parseBytesPerTextByte = 512, 8
	maxUnreservedScanBytes                    = 256 << 10
	// maxEntryFraction keeps one huge query string from evicting all others.
	maxEntryFraction = 4
	// maxPooledKeyBytes keeps the pool of scanners from holding on to huge buffers.
	maxPooledKeyBytes = 1 << 20
)

var (
	parseCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ordex_plan_cache_parses_total", Help: "Query strings that were parsed because the plan cache lacked them.",
	})
	planCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ordex_plan_cache_plans_total", Help: "Statements that were planned because the plan cache lacked a plan.",
	})
	scanners = sync.Pool{New: func() any { return new(parser.Scanner) }}
)

// Cache maps statement text to plans. C is the caller's compiled form of a plan, a pointer to an
// immutable value. It is safe for concurrent use.
type Cache[C comparable] struct {
	maxBytes   int
	statistics *statistics.Cache
	compile    func(*planner.Statement) (C, error)

	mutex     sync.Mutex
	entries   *simplelru.LRU[string, *entry[C]]
	usedBytes int
}

// entry is the first query string that was seen with a key.
type entry[C comparable] struct {
	cache     *Cache[C]
	text      string
	literals  []parser.Literal
	templates []template[C]
	// unitBytes is the estimated size of the text and the trees.
	unitBytes int
	// chargedBytes is the entry's part of usedBytes, or 0 if it is not in the cache. mutex guards it.
	chargedBytes int
}

// template is one statement of an entry.
type template[C comparable] struct {
	parser.Statement
	entry *entry[C]
	// The statement has the literals from firstLiteral up to but excluding endLiteral.
	firstLiteral, endLiteral int
	// variants has the newest plan first. It is replaced as a whole.
	variants atomic.Pointer[[]*Plan[C]]
	// chargedPlanBytes is guarded by the mutex of the cache.
	chargedPlanBytes int
}

// New returns a cache of about maxBytes, which calls compile once for each plan.
func New[C comparable](maxBytes int, estimates *statistics.Cache, compile func(*planner.Statement) (C, error)) *Cache[C] {
	c := &Cache[C]{maxBytes: maxBytes, statistics: estimates, compile: compile}
	// The only error is a size below one.
	c.entries, _ = simplelru.NewLRU(math.MaxInt, func(_ string, evicted *entry[C]) {
		c.usedBytes -= evicted.chargedBytes
		evicted.chargedBytes = 0
	})
	return c
}

// Parse appends the statements of a query string to statements. They keep a reference to text.
// memory pays for parsing, and for the trees, which the cache may drop while they are in use.
func (c *Cache[C]) Parse(statements []Statement[C], text string, memory expr.Memory) ([]Statement[C], error) {
	// A short text is reserved in one step, since statements that wait while they hold a part can block each other.
	if len(text) > maxUnreservedScanBytes {
		if err := memory.ReserveTotal(parseBytesPerTextByte * len(text)); err != nil {
			return nil, err
		}
	}
	scanner := scanners.Get().(*parser.Scanner)
	defer func() {
		if cap(scanner.Key) <= maxPooledKeyBytes {
			scanners.Put(scanner)
		}
	}()
	if err := scanner.Scan(text); err != nil {
		return nil, err
	}
	// A text with parameters keeps its literals: they rarely vary, and constants give better plans.
	key, literals := text, []parser.Literal(nil)
	if !scanner.HasParameters && len(scanner.Literals) > 0 {
		key, literals = unsafe.String(&scanner.Key[0], len(scanner.Key)), slices.Clone(scanner.Literals)
	}
	c.mutex.Lock()
	found, ok := c.entries.Get(key)
	c.mutex.Unlock()
	tokenBytes := bytesPerToken
	if !ok {
		tokenBytes = parseBytesPerToken
	}
	err := memory.ReserveTotal(parseBytesPerTextByte*len(text) + tokenBytes*scanner.TokenCount)
	if err == nil && !ok {
		found, err = c.addEntry(key, text, literals, scanner.TokenCount)
	}
	if err != nil {
		return nil, err
	}
	for i := range found.templates {
		statements = append(statements, newStatement(&found.templates[i], text, literals))
	}
	return statements, nil
}

func (c *Cache[C]) addEntry(key, text string, literals []parser.Literal, tokenCount int) (*entry[C], error) {
	parseCounter.Inc()
	parsed, err := parser.Parse(text)
	if err != nil {
		return nil, err
	}
	added := &entry[C]{
		cache: c, text: text, literals: literals, templates: make([]template[C], len(parsed)),
		unitBytes: baseBytes + 3*len(text) + bytesPerToken*tokenCount,
	}
	countLiteralsBefore := func(offset int) int {
		count, _ := slices.BinarySearchFunc(literals, offset, func(l parser.Literal, offset int) int { return int(l.Start) - offset })
		return count
	}
	for i, statement := range parsed {
		t := &added.templates[i]
		t.Statement, t.entry = statement, added
		t.firstLiteral, t.endLiteral = countLiteralsBefore(statement.Offset), countLiteralsBefore(statement.Offset+len(statement.Text))
	}
	if added.unitBytes > c.maxBytes/maxEntryFraction || !isCacheable(parsed) {
		return added, nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.entries.Contains(key) {
		c.entries.Add(strings.Clone(key), added)
		c.charge(added, added.unitBytes)
	}
	return added, nil
}

// isCacheable excludes DDL, which runs once.
func isCacheable(statements []parser.Statement) bool {
	return !slices.ContainsFunc(statements, func(statement parser.Statement) bool {
		switch statement.Node.GetNode().(type) {
		case *pg.Node_CreateStmt, *pg.Node_IndexStmt, *pg.Node_DropStmt, *pg.Node_AlterTableStmt, *pg.Node_CreateRoleStmt, *pg.Node_AlterRoleStmt:
			return true
		}
		return false
	})
}

// charge adds byteCount to an entry of the cache, and evicts the least recently used ones. The caller holds mutex.
func (c *Cache[C]) charge(e *entry[C], byteCount int) {
	e.chargedBytes += byteCount
	c.usedBytes += byteCount
	for c.usedBytes > c.maxBytes {
		c.entries.RemoveOldest()
	}
}

// maxVariantCount bounds the plans of one statement, which differ in parameter types or fixed literals.
const maxVariantCount = 16

// addVariant stores plan, and drops the plans of older catalogs and estimates.
func (t *template[C]) addVariant(plan *Plan[C]) {
	defer t.updateCharge()
	t.entry.cache.mutex.Lock()
	defer t.entry.cache.mutex.Unlock()
	variants := []*Plan[C]{plan}
	for _, other := range t.listVariants() {
		if other.catalogVersion >= plan.catalogVersion && other.useEstimates() && len(variants) < maxVariantCount {
			variants = append(variants, other)
		}
	}
	t.variants.Store(&variants)
}

// updateCharge follows a change in the number of the statement's plans.
func (t *template[C]) updateCharge() {
	cache := t.entry.cache
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	planBytes := 0
	for _, plan := range t.listVariants() {
		planBytes += plan.getTotalBytes()
	}
	if t.entry.chargedBytes > 0 {
		cache.charge(t.entry, planBytes-t.chargedPlanBytes)
	}
	t.chargedPlanBytes = planBytes
}

func (t *template[C]) listVariants() []*Plan[C] {
	if variants := t.variants.Load(); variants != nil {
		return *variants
	}
	return nil
}
