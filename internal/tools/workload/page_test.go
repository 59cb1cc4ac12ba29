package workload

import (
	"bytes"
	"io"
	"net"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/tools/workload/shop"
)

// encodeNewestPage returns a server's answer to the newest query.
func encodeNewestPage(t testing.TB, s *shop.Shop, customerID int64) []byte {
	var answer bytes.Buffer
	backend, orders := pgproto3.NewBackend(nil, &answer), s.ListCustomerOrders(customerID)
	for rank := orders.Count - 1; rank >= max(0, orders.Count-50); rank-- {
		order := s.GetOrder(orders.GetOrderID(rank))
		var message pgproto3.DataRow
		for column, value := range appendOrderValues(nil, &order) {
			message.Values = append(message.Values, appendBinaryValue(nil, orderColumns[column], value))
		}
		backend.Send(&message)
	}
	backend.Send(&pgproto3.ReadyForQuery{TxStatus: 'I'})
	require.NoError(t, backend.Flush())
	return answer.Bytes()
}

// BenchmarkNewestPage measures the driver's work for one page, without system calls.
func BenchmarkNewestPage(b *testing.B) {
	s, err := shop.New(shop.Parameters{Seed: 1, OrderCount: 250_000_000})
	require.NoError(b, err)
	var answers [][]byte
	for customerID := range int64(1000) {
		answers = append(answers, encodeNewestPage(b, s, customerID+1))
	}
	var input bytes.Reader
	w := worker{
		driver: &driver{writer: &writer{}}, page: pageChecker{shop: s},
	}
	c := &connection{client: &client{connection: &net.TCPConn{}, frontend: pgproto3.NewFrontend(&input, io.Discard)}, gateways: []*gateway{{}}}
	b.ReportAllocs()
	for index := 0; b.Loop(); index = (index + 1) % len(answers) {
		input.Reset(answers[index])
		if err := w.readPage(c, pageRequest{operation: operationNewest, ownerID: int64(index + 1)}, 0); err != nil {
			b.Fatal(err)
		}
	}
}
