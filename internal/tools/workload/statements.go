package workload

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgtype"

	"ordex.invalid/ordex.git/internal/tools/workload/shop"
)

// The SQL text of the shop's queries.
const (
	NewestSQL   = `SELECT * FROM orders WHERE customer_id = $1 ORDER BY created_at DESC LIMIT 50`
	NextPageSQL = `SELECT * FROM orders WHERE customer_id = $1 AND (created_at, id) < ($2, $3) ORDER BY created_at DESC, id DESC LIMIT 50`
	HistorySQL  = `SELECT o.id, o.created_at, o.status, l.line_number, l.quantity, l.price_cents, p.name
FROM (SELECT * FROM orders WHERE customer_id = $1 ORDER BY created_at DESC LIMIT 20) o
JOIN line_items l ON l.order_id = o.id JOIN products p ON p.id = l.product_id
ORDER BY o.created_at DESC, l.line_number`
	SellerPageSQL = `SELECT o.*, c.name FROM orders o JOIN customers c ON c.id = o.customer_id
WHERE o.seller_id = $1 AND o.status = $2 ORDER BY o.created_at DESC LIMIT 25`
	ExportSQL = `SELECT o.id, o.created_at, o.total_cents, l.line_number, p.name
FROM orders o JOIN line_items l ON l.order_id = o.id JOIN products p ON p.id = l.product_id
WHERE o.seller_id = $1 ORDER BY o.created_at`
)

const (
	int4Type = pgtype.Int4OID
	int8Type = pgtype.Int8OID
	textType = pgtype.TextOID
	timeType = pgtype.TimestamptzOID
)

// The column types of the tables.
var (
	customerColumns = []uint32{int8Type, textType, textType}
	productColumns  = []uint32{int8Type, textType, textType, int8Type}
	orderColumns    = []uint32{int8Type, int8Type, int8Type, timeType, textType, int8Type, textType}
	lineItemColumns = []uint32{int8Type, int4Type, int8Type, int4Type, int8Type}
)

var (
	exportStatement = newStatement("export", ExportSQL, int8Type)

	beginStatement           = newStatement("begin", `BEGIN`)
	commitStatement          = newStatement("commit", `COMMIT`)
	insertOrderStatement     = newInsertStatement("orders", orderColumns, 1)
	setStatusStatement       = newStatement("set_status", `UPDATE orders SET status = $1 WHERE id = $2`, textType, int8Type)
	setCreatedAtStatement    = newStatement("set_created_at", `UPDATE orders SET created_at = $1 WHERE id = $2`, timeType, int8Type)
	deleteOrderStatement     = newStatement("delete_order", `DELETE FROM orders WHERE id = $1`, int8Type)
	deleteLineItemsStatement = newStatement("delete_line_items", `DELETE FROM line_items WHERE order_id = $1`, int8Type)
	// insertLineItemsStatements[n-1] inserts n rows.
	insertLineItemsStatements = func() (statements []*statement) {
		for rowCount := 1; rowCount <= shop.MaxLineCount; rowCount++ {
			statements = append(statements, newInsertStatement("line_items", lineItemColumns, rowCount))
		}
		return statements
	}()

	writeStatements = append([]*statement{
		beginStatement, commitStatement, insertOrderStatement, setStatusStatement, setCreatedAtStatement,
		deleteOrderStatement, deleteLineItemsStatement,
	}, insertLineItemsStatements...)
)

// statement is SQL whose placeholders each appear once, in ascending order.
type statement struct {
	name           string
	sql            string
	parameterTypes []uint32
	fragments      []string // sql, split at the placeholders
}

var placeholderPattern = regexp.MustCompile(`\$[0-9]+`)

func newStatement(name, sql string, parameterTypes ...uint32) *statement {
	return &statement{name: name, sql: sql, parameterTypes: parameterTypes, fragments: placeholderPattern.Split(sql, -1)}
}

// formatPlaceholderRows returns a list such as "($1, $2), ($3, $4)".
func formatPlaceholderRows(columnCount, rowCount int) string {
	var rows []string
	for rowIndex := range rowCount {
		var placeholders []string
		for column := range columnCount {
			placeholders = append(placeholders, "$"+strconv.Itoa(rowIndex*columnCount+column+1))
		}
		rows = append(rows, "("+strings.Join(placeholders, ", ")+")")
	}
	return strings.Join(rows, ", ")
}

func newInsertStatement(table string, columns []uint32, rowCount int) *statement {
	sql := fmt.Sprintf("INSERT INTO %s VALUES %s", table, formatPlaceholderRows(len(columns), rowCount))
	return newStatement(fmt.Sprintf("insert_%s_%d", table, rowCount), sql, slices.Repeat(columns, rowCount)...)
}

// appendLiteralSQL substitutes arguments for the placeholders. The shop's text has no quotes to escape.
func (s *statement) appendLiteralSQL(buffer []byte, arguments []argument) []byte {
	for index, value := range arguments {
		buffer = append(buffer, s.fragments[index]...)
		switch s.parameterTypes[index] {
		case textType:
			buffer = append(append(append(buffer, '\''), value.text...), '\'')
		case timeType:
			buffer = append(time.UnixMicro(value.number).UTC().AppendFormat(append(buffer, '\''), timeLayout), '\'')
		default:
			buffer = strconv.AppendInt(buffer, value.number, 10)
		}
	}
	return append(buffer, s.fragments[len(arguments)]...)
}

// appendOrderValues appends the columns of an order.
func appendOrderValues(values []argument, order *shop.Order) []argument {
	var address [96]byte
	return append(values, argument{number: order.ID}, argument{number: order.CustomerID}, argument{number: order.SellerID},
		argument{number: order.CreatedAt}, argument{text: shop.StatusNames[order.Status]}, argument{number: order.TotalCents},
		argument{text: string(order.AppendShippingAddress(address[:0]))})
}

// appendLineItemValues appends the columns of all line items of an order.
func appendLineItemValues(values []argument, s *shop.Shop, orderID int64) []argument {
	for lineIndex := range s.GetOrderTraits(orderID).LineCount {
		item := s.GetLineItem(orderID, lineIndex+1)
		values = append(values, argument{number: orderID}, argument{number: int64(lineIndex + 1)}, argument{number: item.ProductID},
			argument{number: int64(item.Quantity)}, argument{number: item.PriceCents})
	}
	return values
}
