// Package protocolmodel checks small models of the commit, move and restart
// protocols exhaustively. It consists of tests only.
//
// Each model is a state, the steps that are possible in it, and an invariant. The
// checker visits every reachable state, so it covers every order of the steps,
// including steps that are delayed, repeated or never taken. Each model also has
// planted bugs that remove one rule of the protocol, and the checker must find a
// violation for each. The models check the design; they share no code with it.
package protocolmodel
