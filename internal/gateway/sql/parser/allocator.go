package parser

/*
#include <stdlib.h>
#ifdef __GLIBC__
#include <malloc.h>
#endif

// By default glibc keeps up to 64 MiB of free memory after one large parse.
static void limitRetainedMemory(void) {
#ifdef __GLIBC__
	mallopt(M_MMAP_THRESHOLD, 128 << 10);
	mallopt(M_TRIM_THRESHOLD, 1 << 20);
#endif
}
*/
import "C"

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/malloc"
	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
)

const (
	// maxParallelParseCount bounds the threads that are inside the C parser, each with a stack of its own.
	maxParallelParseCount = 8
	// minTrimmedTokenCount is the size of a parse after which the C heap is returned to the system.
	minTrimmedTokenCount = 10_000
)

var parseSemaphore = make(chan struct{}, maxParallelParseCount)

func init() { C.limitRetainedMemory() }

func parseInC(text string, tokenCount int) (tree *pg.ParseResult, err error) {
	parseSemaphore <- struct{}{}
	defer func() { <-parseSemaphore }()
	if err := runWithStack(tokenCount*stackBytesPerToken, func() { tree, err = pg.Parse(text) }); err != nil {
		return nil, err
	}
	if tokenCount >= minTrimmedTokenCount {
		malloc.ReleaseFreeMemory()
	}
	if err != nil {
		return nil, convertError(text, err)
	}
	return tree, nil
}

func deparseInC(tree *pg.ParseResult) (text string, err error) {
	parseSemaphore <- struct{}{}
	defer func() { <-parseSemaphore }()
	if err := runWithStack(syntaxtree.MeasureDepth(tree)*stackBytesPerMessage, func() { text, err = pg.Deparse(tree) }); err != nil {
		return "", err
	}
	if err != nil {
		return "", newUnstorableError().WithDetail(err.Error())
	}
	return text, nil
}
