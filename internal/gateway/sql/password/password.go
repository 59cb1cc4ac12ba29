// Package password derives, stores and hides SCRAM-SHA-256 passwords.
package password

import (
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"regexp"
	"strconv"

	"github.com/xdg-go/scram"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

const (
	// Mechanism is the only authentication method.
	Mechanism = "SCRAM-SHA-256"
	// IterationCount is that of new credentials.
	IterationCount = 4096
	// SaltBytes is the size of a new salt, as in PostgreSQL.
	SaltBytes = 16
)

var (
	verifierPattern = regexp.MustCompile(`^` + Mechanism + `\$([1-9]\d{0,8}):([^$]+)\$([^:]{44}):(.{44})$`)
	md5Pattern      = regexp.MustCompile(`^md5[0-9a-f]{32}$`)
)

// NewCredentials derives the keys of plaintext with a new salt.
func NewCredentials(plaintext string) (scram.StoredCredentials, error) {
	client, err := scram.SHA256.NewClientUnprepped("", preparePassword(plaintext), "")
	if err != nil {
		return scram.StoredCredentials{}, errors.New("the password is not valid for SCRAM")
	}
	salt := make([]byte, SaltBytes)
	rand.Read(salt)
	return client.GetStoredCredentialsWithError(scram.KeyFactors{Salt: string(salt), Iters: IterationCount})
}

// NewVerifier returns the stored form of the PASSWORD of a role, which may be in that form already. It is empty for an empty text.
func NewVerifier(text string) (string, error) {
	if _, isVerifier := ParseVerifier(text); isVerifier || text == "" {
		return text, nil
	}
	if md5Pattern.MatchString(text) {
		return "", sqlerror.NewUnsupported("an MD5 password")
	}
	credentials, err := NewCredentials(text)
	encode := base64.StdEncoding.EncodeToString
	return fmt.Sprintf("%s$%d:%s$%s:%s", Mechanism, credentials.Iters, encode([]byte(credentials.Salt)), encode(credentials.StoredKey), encode(credentials.ServerKey)), err
}

// ParseVerifier decodes PostgreSQL's stored form of a password.
func ParseVerifier(text string) (credentials scram.StoredCredentials, isValid bool) {
	fields := verifierPattern.FindStringSubmatch(text)
	if fields == nil {
		return credentials, false
	}
	isValid = true
	decode := func(field string) []byte {
		data, err := base64.StdEncoding.DecodeString(field)
		isValid = isValid && err == nil
		return data
	}
	credentials.Iters, _ = strconv.Atoi(fields[1]) // The pattern admits only an integer.
	credentials.Salt = string(decode(fields[2]))
	credentials.StoredKey, credentials.ServerKey = decode(fields[3]), decode(fields[4])
	return credentials, isValid
}
