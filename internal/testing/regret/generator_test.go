package regret

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// A template has choices between braces, and {a..b} for an integer that is more often near a.
var placeholderPattern = regexp.MustCompile(`\{[^{}]*\}`)

// table has the templates for one table. Its alias is its first letter.
type table struct {
	name string
	// parent is the table that link joins it to. The tables form a tree around orders.
	parent, link string
	key          []string
	orders       [][]string
	filters      []string
}

var tables = []table{
	{name: "orders", key: []string{"o.id"}, orders: [][]string{{"o.placed"}, {"o.placed"}, {}, {"o.total"}}, filters: []string{
		"o.customer_id = {0..600}", "o.customer_id = {0..600}", "o.seller_id = {0..40}", "o.seller_id = {0..40}",
		"o.status = '{done|new|held|returned|disputed}'", "o.status IN ('{new|disputed}', '{held|returned}')", "o.status NOT IN ('done', '{new|returned}')",
		"o.customer_id IN ({0..600}, {0..600}, {0..600})", "o.placed {<|>} {0..4000}", "o.placed BETWEEN 2000 AND {2000..4000}", "o.total < {0..1000}",
		"o.coupon = {0..200}", "(o.customer_id = {0..600} OR o.seller_id = {0..40})", "({0|1} = 0 OR o.seller_id = {0..40})",
		"o.customer_id = coalesce({NULL|{0..600}}, o.customer_id)", "CASE WHEN {1|2} = 1 THEN o.status = '{new|done|held}' ELSE true END",
	}},
	{name: "customers", parent: "orders", link: "c.id = o.customer_id", key: []string{"c.id"}, orders: [][]string{{}, {"c.email"}}, filters: []string{
		"c.email = 'c{0..600}@shop'", "c.email LIKE '{c|%}{0..600}%'", "c.country = 'country {0|1|2|9}'", "c.tier = '{gold|basic}'", "starts_with(c.email, 'c{0..99}')",
	}},
	{name: "items", parent: "orders", link: "i.order_id = o.id", key: []string{"i.order_id", "i.line"}, orders: [][]string{{}}, filters: []string{
		"i.product_id = {0..500}", "i.product_id = {0..500}", "i.product_id = ANY (ARRAY[{0..500}, {0..500}])", "i.quantity > {0..6}",
	}},
	{name: "shipments", parent: "orders", link: "s.order_id = o.id", key: []string{"s.id"}, orders: [][]string{{}, {"s.shipped"}}, filters: []string{
		"s.carrier = {0|1|2|3|4|5}", "s.carrier = {0|3} AND s.shipped < {0..4000}", "s.id < {0..12000}",
	}},
	{name: "refunds", parent: "orders", link: "r.order_id = o.id", key: []string{"r.id"}, orders: [][]string{{}, {"r.amount"}}, filters: []string{
		"r.batch = {0..90}", "r.amount < {0..1000}",
	}},
	{name: "products", parent: "items", link: "p.id = i.product_id", key: []string{"p.id"}, orders: [][]string{{}}, filters: []string{
		"p.sku = {1000..1500}", "p.category = {0..20}",
	}},
}

// orderSubqueries are conditions on orders. %s is a filter on the table that the key names.
var orderSubqueries = map[string][]string{
	"customers": {"o.customer_id IN (SELECT id FROM customers c WHERE %s)", "o.customer_id = (SELECT min(id) FROM customers c WHERE %s)"},
	"items":     {"o.id IN (SELECT order_id FROM items i WHERE %s)", "{|||NOT }EXISTS (SELECT FROM items i WHERE i.order_id = o.id AND %s)"},
	"shipments": {"{|||NOT }EXISTS (SELECT FROM shipments s WHERE s.order_id = o.id AND %s)", "o.id IN (WITH m AS MATERIALIZED (SELECT order_id FROM shipments s WHERE %s) TABLE m)"},
	"refunds":   {"EXISTS (SELECT FROM refunds r WHERE r.order_id = o.id AND r.amount < o.total AND %s)", "o.id IN (SELECT order_id FROM refunds r WHERE %s)"},
	"products":  {"EXISTS (SELECT FROM items i JOIN products p ON p.id = i.product_id WHERE i.order_id = o.id AND %s)"},
}

type generator struct{ *rand.Rand }

func pick[Element any](g generator, choices []Element) Element { return choices[g.IntN(len(choices))] }

func (g generator) fillTemplate(template string) string {
	for strings.Contains(template, "{") {
		template = placeholderPattern.ReplaceAllStringFunc(template, func(placeholder string) string {
			var low, high int
			if _, err := fmt.Sscanf(placeholder, "{%d..%d}", &low, &high); err == nil {
				return strconv.Itoa(low + int(float64(high-low)*math.Pow(g.Float64(), 4)))
			}
			return pick(g, strings.Split(placeholder[1:len(placeholder)-1], "|"))
		})
	}
	return template
}

// generateQuery returns a page query whose result has a total order.
func (g generator) generateQuery() string {
	joined, from := tables[:1:1], "orders o"
	var conditions []string
	for _, other := range tables[1:] {
		hasParent := slices.ContainsFunc(joined, func(t table) bool { return t.name == other.parent })
		switch choice := g.IntN(100); {
		case choice < 22 && hasParent:
			joined = append(joined, other)
			from += fmt.Sprintf(" {|||LEFT }JOIN %s %s ON %s", other.name, other.name[:1], other.link)
		case choice >= 92:
			conditions = append(conditions, fmt.Sprintf(pick(g, orderSubqueries[other.name]), pick(g, other.filters)))
		}
	}
	for count := pick(g, []int{0, 1, 1, 1, 2, 2, 3}); len(conditions) < count; {
		filter := pick(g, pick(g, joined).filters)
		if g.IntN(20) == 0 {
			filter = "(" + filter + " OR " + pick(g, pick(g, joined).filters) + ")"
		}
		conditions = append(conditions, filter)
	}
	ordered := pick(g, []table{joined[0], pick(g, joined)})
	keys, isDescending := slices.Concat(pick(g, ordered.orders), ordered.key), g.IntN(3) > 0
	if len(keys) == 2 && keys[0] != "c.email" && g.IntN(4) == 0 {
		conditions = append(conditions, g.generateKeyset(keys, isDescending))
	}
	for _, t := range joined {
		keys = append(keys, t.key...)
	}
	direction := map[bool]string{true: " DESC"}[isDescending]
	return g.fillTemplate(fmt.Sprintf("SELECT o.total, o.status, %s FROM %s WHERE %s ORDER BY %s LIMIT {1|10|20|20|50}{||| OFFSET 20}",
		strings.Join(keys, ", "), from, cmp.Or(strings.Join(conditions, " AND "), "true"), strings.Join(keys, direction+", ")+direction))
}

func (g generator) generateKeyset(keys []string, isDescending bool) string {
	template := pick(g, []string{"(%[1]s, %[2]s) %[3]s (%[4]d, %[5]d)", "(%[1]s %[3]s %[4]d OR %[1]s = %[4]d AND %[2]s %[3]s %[5]d)"})
	return fmt.Sprintf(template, keys[0], keys[1], map[bool]string{true: "<", false: ">"}[isDescending], g.IntN(4000), g.IntN(12000))
}
