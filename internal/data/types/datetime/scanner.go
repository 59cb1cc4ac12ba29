package datetime

import (
	"math"
	"strconv"
)

// scanner consumes a string from the left.
type scanner struct{ rest string }

func isDigit(character byte) bool  { return character-'0' <= 9 }
func isLetter(character byte) bool { return character|0x20-'a' < 26 }
func isSpace(character byte) bool  { return character == ' ' || character-'\t' <= '\r'-'\t' }

// peek returns the byte at index, or zero beyond the end.
func (s *scanner) peek(index int) byte {
	if index < len(s.rest) {
		return s.rest[index]
	}
	return 0
}

func (s *scanner) skipByte(expected byte) bool {
	if s.peek(0) != expected {
		return false
	}
	s.rest = s.rest[1:]
	return true
}

func (s *scanner) readWhile(accept func(byte) bool) string {
	length := 0
	for length < len(s.rest) && accept(s.rest[length]) {
		length++
	}
	token := s.rest[:length]
	s.rest = s.rest[length:]
	return token
}

// readSign consumes an optional sign and returns 1 or -1.
func (s *scanner) readSign() int64 {
	if s.skipByte('-') {
		return -1
	}
	s.skipByte('+')
	return 1
}

// readInteger consumes digits. The value saturates at math.MaxInt64.
func (s *scanner) readInteger() (value int64, digitCount int) {
	for ; digitCount < len(s.rest) && isDigit(s.rest[digitCount]); digitCount++ {
		digit := int64(s.rest[digitCount] - '0')
		if digitCount >= 18 && value > (math.MaxInt64-digit)/10 {
			value = math.MaxInt64
		} else {
			value = value*10 + digit
		}
	}
	s.rest = s.rest[digitCount:]
	return value, digitCount
}

// readFraction consumes an optional decimal point and the digits after it.
func (s *scanner) readFraction() float64 {
	start := s.rest
	if !s.skipByte('.') {
		return 0
	}
	value, digitCount := s.readInteger()
	const maxExactDigitCount = 15
	if digitCount <= maxExactDigitCount {
		return float64(value) / math.Pow10(digitCount)
	}
	fraction, _ := strconv.ParseFloat(start[:1+digitCount], 64) // A point and digits always parse.
	return fraction
}

func (s *scanner) readMicroseconds() int64 {
	return int64(math.RoundToEven(s.readFraction() * float64(Second)))
}

// readClock consumes the :MM[:SS[.F]] that follows first, or the :SS.F that makes first minutes.
func (s *scanner) readClock(first int64) (hours, microseconds int64, err error) {
	s.skipByte(':')
	hours = first
	minutes, _ := s.readInteger()
	seconds := int64(0)
	if s.skipByte(':') {
		seconds, _ = s.readInteger()
	} else if s.peek(0) == '.' {
		hours, minutes, seconds = 0, first, minutes
	}
	fraction := s.readMicroseconds()
	if minutes > 59 || seconds > 60 {
		return 0, 0, ErrFieldRange
	}
	return hours, minutes*Minute + seconds*Second + fraction, nil
}
