package workload

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
)

// operation is a kind of request. The reads come first.
type operation uint8

const (
	operationNewest operation = iota
	operationNextPage
	operationHistory
	operationSellerPage
	operationCheckout
	operationSetStatus
	operationSetCreatedAt
	operationDelete
	// operationSoldOut is a checkout that found too little stock, and wrote nothing.
	operationSoldOut
	operationRestock
	operationCount

	readOperationCount = operationCheckout
)

var operationNames = [operationCount]string{
	"newest", "next_page", "history", "seller_page", "checkout", "set_status", "set_created_at", "delete", "sold_out", "restock",
}

func (o operation) String() string { return operationNames[o] }

func (o operation) isRead() bool { return o < readOperationCount }

// mix describes the traffic of a run.
type mix struct {
	readPercentages [readOperationCount]int
	// isSkewed draws customers and sellers by popularity instead of uniformly.
	isSkewed      bool
	writesPerRead float64
	// isUpdateHeavy makes most writes updates, which leave the size of the live data unchanged.
	isUpdateHeavy bool
	hasExports    bool
	// isSale makes checkouts interactive, and lets them and the deletes change stock and balances.
	isSale bool
}

var peakReadPercentages = [readOperationCount]int{operationNewest: 60, operationNextPage: 10, operationHistory: 25, operationSellerPage: 5}

var mixes = map[string]mix{
	"peak":        {readPercentages: peakReadPercentages, isSkewed: true, writesPerRead: 1.0 / 20},
	"uniform":     {readPercentages: peakReadPercentages, writesPerRead: 1.0 / 20},
	"export":      {readPercentages: peakReadPercentages, isSkewed: true, writesPerRead: 1.0 / 20, hasExports: true},
	"sale":        {readPercentages: peakReadPercentages, isSkewed: true, writesPerRead: 1.0 / 12, isSale: true},
	"update":      {readPercentages: peakReadPercentages, isSkewed: true, writesPerRead: 1, isUpdateHeavy: true},
	"newest":      {readPercentages: [readOperationCount]int{operationNewest: 100}},
	"next_page":   {readPercentages: [readOperationCount]int{operationNextPage: 100}},
	"history":     {readPercentages: [readOperationCount]int{operationHistory: 100}},
	"seller_page": {readPercentages: [readOperationCount]int{operationSellerPage: 100}},
}

// ListMixes returns the names of the mixes.
func ListMixes() []string { return slices.Sorted(maps.Keys(mixes)) }

func findMix(name string) (mix, error) {
	result, ok := mixes[name]
	if !ok {
		return result, fmt.Errorf("unknown mix %q; expected one of %s", name, strings.Join(ListMixes(), ", "))
	}
	return result, nil
}

func (m *mix) drawRead(random *rand.Rand) operation {
	remaining, result := random.IntN(100), operationNewest
	for remaining >= m.readPercentages[result] {
		remaining -= m.readPercentages[result]
		result++
	}
	return result
}

func (m *mix) drawWrite(random *rand.Rand) operation {
	if m.isUpdateHeavy {
		// As many deletes as checkouts, a twelfth each.
		if random.IntN(6) == 0 {
			return [...]operation{operationCheckout, operationDelete}[random.IntN(2)]
		}
		return operationSetStatus + operation(random.IntN(2))
	}
	if random.IntN(3) < 2 {
		return operationCheckout
	}
	return operationSetStatus + operation(random.IntN(3))
}

func (m *mix) getWriteStatements() []*statement {
	if m.isSale {
		return slices.Concat(writeStatements, saleStatements)
	}
	return writeStatements
}

func (m *mix) getReadStatements() []*statement {
	var statements []*statement
	for read, percentage := range m.readPercentages {
		if percentage > 0 {
			statements = append(statements, pageQueries[read].statement)
		}
	}
	return statements
}
