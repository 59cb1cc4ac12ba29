// Package syntaxtree traverses PostgreSQL syntax trees.
package syntaxtree

import (
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Walk calls visit for root and, wherever visit returns true, for the nodes below. visit may replace the
// content of its node; the walk then descends into the new content.
func Walk(root *pg.Node, visit func(*pg.Node) bool) { walkMessage(root.ProtoReflect(), visit) }

func walkMessage(message protoreflect.Message, visit func(*pg.Node) bool) {
	if node, isNode := message.Interface().(*pg.Node); isNode && (node == nil || !visit(node)) {
		return
	}
	visitChildren(message, func(child protoreflect.Message) { walkMessage(child, visit) })
}
