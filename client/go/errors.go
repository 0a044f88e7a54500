package tidewater

import (
	"errors"
	"fmt"
)

// Every [*Error] is one of these two, as [errors.Is] tells.
var (
	// ErrNotDone means that the call had no effect.
	ErrNotDone = errors.New("not done")
	// ErrUnknown means that the call may have taken effect. Enqueue the job again with the error's JobID.
	ErrUnknown = errors.New("unknown")
)

// An Error says why a call failed.
type Error struct {
	// Code is the HTTP API's, such as "invalid" or "quota_exhausted". If no node answered it is "unavailable".
	Code    string
	Message string
	// JobID is the ID of the job that was being enqueued, if one was.
	JobID string

	mayBeDone bool
	cause     error
}

func (e *Error) Error() string {
	return fmt.Sprintf("tidewater: %v (%s): %s", e.kind(), e.Code, e.Message)
}

// Is tells [ErrNotDone] from [ErrUnknown].
func (e *Error) Is(target error) bool { return target == e.kind() }

// Unwrap gives the context's error, if a context ended the call.
func (e *Error) Unwrap() error { return e.cause }

func (e *Error) kind() error {
	if e.mayBeDone {
		return ErrUnknown
	}
	return ErrNotDone
}

const (
	codeInvalid     = "invalid"
	codeTooLarge    = "too_large"
	codeUnavailable = "unavailable"
)

// mayPass says whether another try may do better.
func (e *Error) mayPass() bool { return e.Code == codeUnavailable }

func invalid(format string, values ...any) *Error {
	return &Error{Code: codeInvalid, Message: fmt.Sprintf(format, values...)}
}

func unknown(message string) *Error {
	return &Error{Code: codeUnavailable, Message: message, mayBeDone: true}
}

func closed() *Error {
	return &Error{Code: "closed", Message: "the client is closed"}
}
