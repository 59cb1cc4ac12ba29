package expr

import (
	"regexp"
	"strings"
)

// maxUninterruptedWork bounds a match that does not use a reader, and so can search for a literal prefix.
const maxUninterruptedWork = 16 * interruptInterval

// compiledPattern is the outcome of compiling a regular expression.
type compiledPattern struct {
	*regexp.Regexp
	sizeBytes int
	// err is that of an invalid or oversized pattern, which is as slow to find as a valid one is to compile.
	err error
}

// match takes time up to the product of the lengths of text and of the compiled form.
func (p compiledPattern) match(ctx *Context, text string) (bool, error) {
	if p.err != nil {
		return false, p.err
	}
	instructionCount := p.sizeBytes / instructionBytes
	if work := instructionCount * len(text); work <= maxUninterruptedWork {
		if err := ctx.countWork(work); err != nil {
			return false, err
		}
		return p.MatchString(text), nil
	}
	reader := &interruptibleReader{text: strings.NewReader(text), ctx: ctx, unitsPerRune: instructionCount}
	isMatch := p.MatchReader(reader)
	return isMatch, reader.err
}

// interruptibleReader ends its text at the first error of the Interrupter.
type interruptibleReader struct {
	text         *strings.Reader
	ctx          *Context
	unitsPerRune int
	err          error
}

func (r *interruptibleReader) ReadRune() (character rune, size int, err error) {
	if r.err = r.ctx.countWork(r.unitsPerRune); r.err != nil {
		return 0, 0, r.err
	}
	return r.text.ReadRune()
}
