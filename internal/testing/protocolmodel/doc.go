// Package protocolmodel checks small models of the protocols exhaustively. It consists of tests only.
//
// Each model is a state, the steps that are possible in it, and an invariant. The checker visits every
// reachable state, so it covers every order of the steps, including steps that are delayed, repeated or
// never taken. Each model has a set of rules, and the checker must find a violation when any one of them
// is removed; -v prints the shortest trace to it, and -large raises the bounds. The models check the
// design: they share no code with the product, and miss a bug that needs two of them.
package protocolmodel
