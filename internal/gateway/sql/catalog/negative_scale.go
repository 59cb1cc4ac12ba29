package catalog

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"

	"ordex.invalid/ordex.git/internal/data/types"
)

// quotedTextOrMissingScale also matches literals and quoted names, so that their contents stay as they are.
var quotedTextOrMissingScale = regexp.MustCompile(`'[^']*'|"[^"]*"|numeric\(\d+, \)`)

// restoreNegativeScales completes each "numeric(5, )", which d01c3c0 stored for a negative scale, if Tree has one such scale for the precision.
func (e *IndexExpression) restoreNegativeScales() {
	if !strings.Contains(e.Text, ", )") {
		return
	}
	completions := map[string]string{}
	e.Tree.MapTypes(func(dataType types.Type) types.Type {
		if precision, scale := dataType.GetPrecisionAndScale(); dataType.Kind == types.KindNumeric && dataType.Modifier() >= 0 && scale < 0 {
			incomplete, complete := fmt.Sprintf("numeric(%d, )", precision), fmt.Sprintf("numeric(%d, %d)", precision, scale)
			if other, isKnown := completions[incomplete]; isKnown && other != complete {
				complete = incomplete
			}
			completions[incomplete] = complete
		}
		return dataType
	})
	e.Text = quotedTextOrMissingScale.ReplaceAllStringFunc(e.Text, func(match string) string { return cmp.Or(completions[match], match) })
}
