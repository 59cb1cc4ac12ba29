package textsearch

import (
	"strings"
	"unicode/utf8"
)

// Syntax is a notation for queries.
type Syntax uint8

// The notations of to_tsquery, plainto_tsquery, phraseto_tsquery and websearch_to_tsquery.
const (
	OperatorSyntax Syntax = iota
	PlainSyntax
	PhraseSyntax
	WebSyntax
)

const operatorCharacters = "!&|()<"

// queryParser builds a tree in which nil stands for a stop word.
type queryParser struct {
	scanner
	// configuration is 0 if the terms are already lexemes.
	configuration Configuration
	countWork     WorkCounter
	nodeCount     int
	// err is the first error. It ends the input.
	err error
}

// ParseQuery parses the text format.
func ParseQuery(text string) (Query, error) {
	return Configuration(0).ParseQuery(text, OperatorSyntax, nil)
}

// ParseQuery converts the words of text to lexemes, and leaves out the stop words.
func (c Configuration) ParseQuery(text string, syntax Syntax, countWork WorkCounter) (Query, error) {
	p := queryParser{scanner: scanner{"tsquery", text, text}, configuration: c, countWork: countWork}
	var root *node
	switch p.skipSpaces(); {
	case p.rest == "":
	case syntax == PlainSyntax:
		root = p.convertTerm(node{lexeme: text}, And)
	case syntax == PhraseSyntax:
		root = p.convertTerm(node{lexeme: text}, FollowedBy)
	case syntax == WebSyntax:
		root = p.parseWebSearch()
	default:
		root = p.parseExpression(0)
		if p.rest != "" {
			p.setError(p.newSyntaxError())
		}
	}
	if p.err != nil {
		return "", p.err
	}
	return encodeQuery(removeStopWords(root).root)
}

func (p *queryParser) setError(err error) {
	if p.err == nil && err != nil {
		p.err, p.rest = err, ""
	}
}

func (p *queryParser) countNode() {
	p.nodeCount++
	if p.nodeCount > maxNodeCount {
		p.setError(errQueryTooLong)
	}
}

func (p *queryParser) newOperation(operator Operator, distance int, left, right *node) *node {
	p.countNode()
	if operator != FollowedBy {
		distance = 0
	}
	return &node{operator: operator, distance: int32(distance), left: left, right: right}
}

// convertTerm returns a copy of term for each lexeme in its text, joined by operator.
func (p *queryParser) convertTerm(term node, operator Operator) (result *node) {
	if p.configuration == 0 {
		p.countNode()
		return &term
	}
	previousNumber := 0
	p.setError(p.configuration.visitLexemes(term.lexeme, p.countWork, func(lexeme string, wordNumber int) error {
		next := &node{lexeme: lexeme, weightMask: term.weightMask, isPrefix: term.isPrefix}
		p.countNode()
		if result != nil {
			next = p.newOperation(operator, wordNumber-previousNumber, result, next)
		}
		result, previousNumber = next, wordNumber
		return p.err
	}))
	return result
}

// parseExpression reads operands while the operators between them have a precedence above minPrecedence.
func (p *queryParser) parseExpression(minPrecedence int) *node {
	for result := p.parseOperand(); ; {
		p.skipSpaces()
		if !p.startsWithAny("&|<") {
			return result
		}
		operator, distance := And+Operator(strings.IndexByte("&|<", p.rest[0])), 0
		if precedences[operator] <= minPrecedence {
			return result
		}
		p.readByte()
		if operator == FollowedBy {
			distance = p.parseDistance()
		}
		result = p.newOperation(operator, distance, result, p.parseExpression(precedences[operator]))
	}
}

func (p *queryParser) parseDistance() int {
	distance := 1
	if !p.skipPrefix("-") {
		distance = p.readInteger(maxDistance + 1)
	}
	if distance > maxDistance {
		p.setError(errDistance)
	}
	if distance < 0 || !p.skipPrefix(">") {
		p.setError(p.newSyntaxError())
	}
	return distance
}

func (p *queryParser) parseOperand() *node {
	switch p.skipSpaces(); {
	case p.skipPrefix("!"):
		result := p.newOperation(Not, 0, nil, nil)
		result.right = p.parseOperand()
		return result
	case p.skipPrefix("("):
		p.countNode()
		result := p.parseExpression(0)
		if !p.skipPrefix(")") && p.err == nil {
			p.setError(p.newSyntaxError())
		}
		return result
	case p.rest == "" || p.startsWithAny(operatorCharacters+":"):
		p.setError(p.newSyntaxError())
		return nil
	}
	lexeme, err := p.readLexeme(spaceCharacters + operatorCharacters + ":")
	p.setError(err)
	term := node{lexeme: lexeme}
	for hasModifiers := p.skipPrefix(":"); hasModifiers && p.startsWithAny("*abcdABCD"); {
		if character := p.readByte(); character == '*' {
			term.isPrefix = true
		} else {
			term.weightMask |= 1 << ParseWeight(character)
		}
	}
	return p.convertTerm(term, FollowedBy)
}

func (p *queryParser) parseWebSearch() *node {
	result := p.parseWebConjunction()
	for p.rest != "" {
		p.rest = p.rest[len("or"):]
		result = p.newOperation(Or, 0, result, p.parseWebConjunction())
	}
	return result
}

// parseWebConjunction reads up to the end of the input or to the operator "or".
func (p *queryParser) parseWebConjunction() *node {
	for result := p.parseWebOperand(); ; result = p.newOperation(And, 0, result, p.parseWebOperand()) {
		p.rest = strings.TrimLeft(p.rest, spaceCharacters+operatorCharacters)
		if p.rest == "" || startsWithOrOperator(p.rest) {
			return result
		}
	}
}

// startsWithOrOperator reports whether text has the word "or", one separating character and more than spaces.
func startsWithOrOperator(text string) bool {
	if len(text) <= len("or") || !strings.EqualFold(text[:2], "or") {
		return false
	}
	separator, width := utf8.DecodeRuneInString(text[2:])
	return !strings.ContainsRune("-_"+digitCharacters, separator) && !isLetter(separator) && strings.TrimLeft(text[2+width:], spaceCharacters) != ""
}

func (p *queryParser) parseWebOperand() *node {
	var term node
	switch p.rest = strings.TrimLeft(p.rest, spaceCharacters+operatorCharacters); {
	case p.rest == "":
		return nil
	case p.skipPrefix("-"):
		result := p.newOperation(Not, 0, nil, nil)
		result.right = p.parseWebOperand()
		return result
	case p.skipPrefix(`"`):
		term.lexeme, p.rest, _ = strings.Cut(p.rest, `"`)
	default:
		length := 1 + strings.IndexAny(p.rest[1:], spaceCharacters+operatorCharacters+`":`)
		if length == 0 {
			length = len(p.rest)
		}
		term.lexeme, p.rest = p.rest[:length], p.rest[length:]
	}
	return p.convertTerm(term, FollowedBy)
}

// prunedTree is a query without its stop words. The gaps are the distances that were removed at its two ends, by which
// an enclosing FollowedBy must grow. If root is nil, both are the whole removed distance.
type prunedTree struct {
	root              *node
	leftGap, rightGap int32
}

func removeStopWords(root *node) prunedTree {
	if root == nil || root.operator == noOperator {
		return prunedTree{root: root}
	}
	left, right := removeStopWords(root.left), removeStopWords(root.right)
	root.left, root.right = left.root, right.root
	if root.operator == FollowedBy {
		root.distance += left.rightGap + right.leftGap
		switch {
		case left.root == nil && right.root == nil:
			return prunedTree{nil, root.distance, root.distance}
		case left.root == nil:
			return prunedTree{right.root, root.distance, right.rightGap}
		case right.root == nil:
			return prunedTree{left.root, left.leftGap, root.distance}
		}
		return prunedTree{root, left.leftGap, right.rightGap}
	}
	switch {
	case left.root == nil && right.root == nil:
		gap := max(left.leftGap, right.leftGap)
		return prunedTree{nil, gap, gap}
	case root.operator == Not:
		return prunedTree{root, right.leftGap, right.rightGap}
	case left.root == nil:
		return right
	case right.root == nil:
		return left
	}
	return prunedTree{root: root}
}
