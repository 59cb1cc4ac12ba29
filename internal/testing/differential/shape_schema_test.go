package differential

import (
	"fmt"
	"strings"
)

// domain is a set of the integers from 1 to size. Columns of one domain can be joined.
type domain struct{ size int }

// The tables of orders, line items and parcels are above the size from which the planner hashes and merges joins.
var (
	customerDomain = &domain{2000}
	productDomain  = &domain{300}
	orderDomain    = &domain{20_000}
	shipmentDomain = &domain{5000}
	parcelDomain   = &domain{11_000}
	timeDomain     = &domain{9000}
	categoryDomain = &domain{4}
)

// shapeColumn is an integer column of a shapeRelation.
type shapeColumn struct {
	name   string
	domain *domain
	// isIndexed reports that an equality on the column is cheap enough for each row of another relation.
	isIndexed bool
}

// shapeRelation is a table, a subquery or a join of the fixed schema.
type shapeRelation struct {
	text    string
	columns []shapeColumn
	// Rows that agree in keys are identical.
	keys []string
	// references are the columns that an inner join compares with a primary key.
	references []shapeColumn
	// rowCount is an estimate, by which the generator bounds the work of a query.
	rowCount float64
	// divisors are 0 exactly in the rows whose product does not exist. A join has dropped those rows from safeDivisors.
	divisors, safeDivisors []string
	// prices have equal values with different scales, and tokens a random UUID for each row of a subquery.
	prices, tokens []string
}

type shapeTable struct {
	name     string
	rowCount int
	keyCount int
	columns  []shapeColumn
	// hasPrice adds the columns divisor and price.
	hasPrice bool
}

var (
	productTable = &shapeTable{"products", productDomain.size, 1, []shapeColumn{{"id", productDomain, true}, {"kind", categoryDomain, false}, {"added", timeDomain, false}}, false}
	orderTable   = &shapeTable{"orders", orderDomain.size, 1, []shapeColumn{
		{"id", orderDomain, true}, {"customer_id", customerDomain, true}, {"product_id", productDomain, true},
		{"shipment_id", shipmentDomain, false}, {"status", categoryDomain, false}, {"created", timeDomain, false},
	}, true}
	shipmentTable = &shapeTable{"shipments", shipmentDomain.size, 1, []shapeColumn{{"id", shipmentDomain, true}, {"carrier", categoryDomain, false}}, false}
	parcelTable   = &shapeTable{"parcels", parcelDomain.size, 1, []shapeColumn{{"id", parcelDomain, true}, {"shipment_id", shipmentDomain, false}, {"weight", categoryDomain, false}}, false}
	customerTable = &shapeTable{"customers", customerDomain.size, 1, []shapeColumn{{"id", customerDomain, true}, {"tier", categoryDomain, false}, {"joined", timeDomain, false}}, false}
	lineTable     = &shapeTable{"lines", 2 * orderDomain.size, 2, []shapeColumn{
		{"order_id", orderDomain, true}, {"number", categoryDomain, false}, {"product_id", productDomain, true}, {"shipped", timeDomain, false},
	}, true}
	shapeTables = []*shapeTable{productTable, orderTable, shipmentTable, parcelTable, customerTable, lineTable}
)

// generateShapeTable returns the statements that create, fill and index t, with random values and indexes.
func (s *shapeSource) generateShapeTable(t *shapeTable) []string {
	var definitions, values, keys, indexes []string
	name := s.tablePrefix + t.name
	for position, c := range t.columns {
		// The square makes some values frequent, and leaves others out.
		value := fmt.Sprintf("1 + (i * i %% 1009 * %d + i * %d) %% 1000003 %% %d", s.random.IntN(2)*7717, 1000+s.random.IntN(90_000), c.domain.size)
		constraint := " NOT NULL"
		switch {
		case position < t.keyCount:
			value = []string{fmt.Sprintf("(i + %d) / %d", t.keyCount-1, t.keyCount), "1 + i % 2"}[position]
			keys = append(keys, c.name)
		case c.domain == productDomain:
			value = "CASE WHEN i % 97 = 0 THEN 0 ELSE " + value + " END"
		case s.decide(40):
			value, constraint = "CASE WHEN i % 23 > 0 THEN "+value+" END", ""
		}
		definitions, values = append(definitions, c.name+" int"+constraint), append(values, value)
		if position >= t.keyCount && (c.isIndexed || s.decide(30)) {
			second := t.columns[len(t.columns)-1].name
			indexes = append(indexes, fmt.Sprintf("CREATE INDEX ON %s (%s%s)", name, c.name, pick(s.source, "", "", "", "", ", "+second, ", "+second+" DESC")))
		}
	}
	if t.hasPrice {
		definitions = append(definitions, "divisor int", "price numeric")
		values = append(values, "i % 97", "round(i % 3, (i % 4)::int)")
	}
	return append([]string{
		fmt.Sprintf("CREATE TABLE %s (%s, PRIMARY KEY (%s))", name, strings.Join(definitions, ", "), strings.Join(keys, ", ")),
		fmt.Sprintf("INSERT INTO %s SELECT %s FROM generate_series(1::bigint, %d) i", name, strings.Join(values, ", "), t.rowCount),
	}, indexes...)
}

func (s *shapeSource) newAlias() string {
	s.aliasCount++
	return fmt.Sprintf("r%d", s.aliasCount)
}

func (s *shapeSource) newTableRelation(t *shapeTable) *shapeRelation {
	alias := s.newAlias()
	result := &shapeRelation{text: s.tablePrefix + t.name + " " + alias, rowCount: float64(t.rowCount)}
	for position, c := range t.columns {
		c.name = alias + "." + c.name
		result.columns = append(result.columns, c)
		if position < t.keyCount {
			result.keys = append(result.keys, c.name)
		}
	}
	if t.hasPrice {
		result.divisors, result.prices = []string{alias + ".divisor"}, []string{alias + ".price"}
	}
	return result
}
