package password

import (
	"regexp"
	"strings"
)

const keyword = "password"

var (
	// secretPattern matches up to where a secret follows: in the options of a role or a server, or in a connection string. It needs
	// no parser, so it also matches a statement with a syntax error.
	secretPattern = regexp.MustCompile(`(?is)\b(?:create|alter)\b.*?\b(?:(?:role|user|group|server|subscription)\b.*?\bpassword|subscription\b.*?\bconnection)\b|` +
		`\bdblink.*?\bpassword\b|\bpostgres(?:ql)?://`)
	blockPattern = regexp.MustCompile(`(?i)\bdo\s*(?:[$']|e'|u&'|--|/\*|language\b)`)
)

// Redact cuts SQL text that may have a password off before it, or before an earlier string: in a DO block, any string can be
// the value of a variable that becomes the password.
func Redact(text string) string {
	if match := secretPattern.FindStringIndex(text); match != nil {
		return cutBeforeFirstString(text[:match[1]])
	}
	return text
}

// Truncate returns a copy of at most the first maxBytes of SQL text, in valid UTF-8. It hides a DO block whose
// password Redact could find only with the rest.
func Truncate(text string, maxBytes int) string {
	if len(text) <= maxBytes {
		return strings.ToValidUTF8(text, "")
	}
	prefix := strings.Clone(strings.ToValidUTF8(text[:maxBytes], ""))
	if containsKeyword(text[max(maxBytes-len(keyword), 0):]) && blockPattern.MatchString(prefix) {
		return cutBeforeFirstString(prefix)
	}
	return prefix
}

func cutBeforeFirstString(text string) string {
	if index := strings.IndexAny(text, "'$"); index >= 0 {
		text = strings.TrimSpace(text[:index])
	}
	return text + " ..."
}

// containsKeyword ignores case. It runs after each long statement, so it is faster than a pattern and does not allocate.
func containsKeyword(text string) bool {
	for _, initial := range []byte{'p', 'P'} {
		for rest := text; len(rest) >= len(keyword); rest = rest[1:] {
			index := strings.IndexByte(rest[:len(rest)-len(keyword)+1], initial)
			if index < 0 {
				break
			}
			if rest = rest[index:]; strings.EqualFold(rest[:len(keyword)], keyword) {
				return true
			}
		}
	}
	return false
}
