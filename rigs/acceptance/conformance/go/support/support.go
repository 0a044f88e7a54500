// Package support has what the Go client's test programs share.
package support

import (
	"errors"
	"log"
	"strconv"
	"time"

	"tidewater"
)

// Failure gives an error's kind, as the tests name it, and its details.
func Failure(err error) (kind string, details *tidewater.Error) {
	if !errors.As(err, &details) {
		log.Fatal(err)
	}
	if errors.Is(err, tidewater.ErrNotDone) {
		return "NotDone", details
	}
	return "Unknown", details
}

// Status gives a receipt's status as the HTTP API names it.
func Status(receipt tidewater.Receipt) string {
	if receipt.Duplicate {
		return "duplicate"
	}
	return "saved"
}

// Must ends the program at an error.
func Must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

// Number reads an argument.
func Number(text string) int { return Must(strconv.Atoi(text)) }

// Millis reads an argument that is a time.
func Millis(text string) time.Duration { return time.Duration(Number(text)) * time.Millisecond }
