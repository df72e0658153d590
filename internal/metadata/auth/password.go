package auth

import (
	"errors"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/crypto/bcrypt"
)

// MaxPasswordBytes is the longest input that bcrypt distinguishes.
const MaxPasswordBytes = 72

// ValidatePassword checks a new password. It refuses the characters that a file's encoding or line ending adds
// unnoticed: its owner could not type the result, and the first administrator has nobody to reset it.
func ValidatePassword(password string) error {
	if len(password) == 0 || len(password) > MaxPasswordBytes {
		return fmt.Errorf("password has %d bytes; expected 1 to %d", len(password), MaxPasswordBytes)
	}
	for _, character := range password {
		switch {
		case character == utf8.RuneError || character == 0:
			return errors.New("password is not text in UTF-8; save it in that encoding")
		case character == '\r' || character == '\n':
			return fmt.Errorf("password contains the line ending %q; expected one line without it", character)
		case unicode.IsControl(character) || character == '\ufeff' || character == '\u200b':
			return fmt.Errorf("password contains %U, an invisible character or byte order mark", character)
		}
	}
	return nil
}

// HashPassword returns a salted bcrypt hash for control.User.PasswordHash. It takes tens of milliseconds.
func HashPassword(password string) (string, error) {
	if err := ValidatePassword(password); err != nil {
		return "", err
	}
	hash, err := bcrypt.GenerateFromPassword([]byte(password), bcrypt.DefaultCost)
	if err != nil {
		return "", fmt.Errorf("hash password: %w", err)
	}
	return string(hash), nil
}

// VerifyPassword takes as long as HashPassword. It accepts only one password for each hash.
func VerifyPassword(hash, password string) bool {
	return len(password) <= MaxPasswordBytes && !repeatsShorterPassword(password) &&
		bcrypt.CompareHashAndPassword([]byte(hash), []byte(password)) == nil
}

// repeatsShorterPassword reports whether bcrypt has the same key for a part of password that ends before a NUL. Not
// every NUL is refused, because release 0.1.0 has hashed such passwords.
func repeatsShorterPassword(password string) bool {
	// bcrypt repeats the password and a final NUL.
	expandKey := func(text string) string { return strings.Repeat(text+"\x00", MaxPasswordBytes)[:MaxPasswordBytes] }
	for i := range len(password) {
		if password[i] == 0 && expandKey(password[:i]) == expandKey(password) {
			return true
		}
	}
	return false
}
