package publisher

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

const (
	maxProtocolVersion       = 4
	maxPublicationNamesBytes = 1 << 20
)

// outputOptions are the options of pgoutput that have an effect.
type outputOptions struct {
	// publicationNames is sorted, and has no duplicates.
	publicationNames []string
	format           types.Format
}

// parseOutputOptions also accepts the options that only permit messages which Ordex never sends.
func parseOutputOptions(options map[string]string) (result outputOptions, err error) {
	for name, text := range options {
		flag, flagError := types.ParseText(types.Bool, cmp.Or(text, "true"), &types.Environment{})
		isValid := flagError == nil
		switch name {
		case "proto_version":
			number, err := strconv.ParseUint(text, 10, 32)
			if isValid = err == nil; isValid && (number < 1 || number > maxProtocolVersion) {
				return result, sqlerror.Newf(pgerrcode.FeatureNotSupported, "proto_version is %d, expected 1 to %d", number, maxProtocolVersion)
			}
		case "publication_names":
			if len(text) > maxPublicationNamesBytes {
				return result, sqlerror.Newf(pgerrcode.ProgramLimitExceeded, "publication_names has %d bytes, but can have at most %d", len(text), maxPublicationNamesBytes)
			}
			names, _ := catalog.SplitIdentifiers(text, ',')
			slices.Sort(names)
			result.publicationNames = slices.Compact(names)
			isValid = len(result.publicationNames) > 0
		case "binary":
			if flag.Bool() {
				result.format = types.BinaryFormat
			}
		case "streaming":
			isValid = isValid || strings.EqualFold(text, "parallel")
		case "origin":
			isValid = strings.EqualFold(text, "any") || strings.EqualFold(text, "none")
		case "messages", "two_phase":
		default:
			return result, sqlerror.Newf(pgerrcode.InvalidParameterValue, "unrecognized pgoutput option: %s", name)
		}
		if !isValid {
			return result, sqlerror.Newf(pgerrcode.InvalidParameterValue, `invalid value for pgoutput option "%s": "%s"`, name, text)
		}
	}
	for _, name := range []string{"proto_version", "publication_names"} {
		if options[name] == "" {
			return result, sqlerror.Newf(pgerrcode.InvalidParameterValue, `option "%s" missing`, name)
		}
	}
	return result, nil
}
