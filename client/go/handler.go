package tidewater

import (
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"sync/atomic"
	"time"
)

const (
	resultBytesMax = 64 << 10
	// More than a node keeps of an error's two ends.
	errorEndBytes = 4000
	// A node refuses an outcome with a longer wait.
	waitMax = 10 * 366 * 24 * time.Hour
)

// A Handler runs one attempt at a job. Returning nil completes the job, and an error or a panic has it retried
// by its policy. [Permanent], [RetryIn] and [Snooze] say otherwise.
//
// The context ends when the lease is lost, the policy's max_run_ms has passed, or the worker's grace is over.
// A handler that has watched its context does not complete its job by returning after that.
type Handler func(ctx context.Context, job *Job) error

// A Job is what a handler is given.
type Job struct {
	ID       string
	Queue    string
	Type     string
	Tenant   string
	Priority Priority
	Payload  []byte
	Headers  map[string]string
	// Attempt starts at 1.
	Attempt  int
	OrderKey string
	// Sequence rises with each job of an order key, so a store can reject a stale worker's write.
	Sequence int64
	// Batch and Part are a part's handle and number.
	Batch string
	Part  int
	// Progress is nil unless this is a batch's final job.
	Progress *Progress

	// Result is for the handler to set. A look-up shows it under keep_finished_ms once the job is complete.
	// One of over 64 KiB makes the job a dead letter.
	Result []byte
	// Err is for a [Bulk] handler to set. For this job it takes the place of what the handler returns.
	Err error

	followUps followUps
}

// ThenEnqueue adds a job that is saved exactly once, in the step that completes this one.
// It takes no ID or OrderKey. If the cluster finds it invalid, this job's attempt fails.
func (job *Job) ThenEnqueue(followUp NewJob) {
	job.followUps.add(followUp)
}

// Permanent wraps a handler's error, so that its job becomes a dead letter.
func Permanent(err error) error {
	return &failure{err, outcome{Action: "fail", Permanent: true}}
}

// RetryIn wraps a handler's error, so that its job is retried after this wait, if it has an attempt left.
func RetryIn(wait time.Duration, err error) error {
	return &failure{err, outcome{Action: "fail", RetryInMillis: waitMillis(wait)}}
}

// Snooze gives an error for a handler to return, so that its job waits this long and is charged no attempt.
func Snooze(wait time.Duration) error {
	return &failure{fmt.Errorf("snoozed for %v", wait), outcome{Action: "release", RetryInMillis: waitMillis(wait)}}
}

type failure struct {
	cause   error
	outcome outcome
}

func (f *failure) Error() string { return fmt.Sprint(f.cause) }
func (f *failure) Unwrap() error { return f.cause }

func waitMillis(wait time.Duration) *int64 {
	var rounded int64
	if wait > 0 {
		rounded = millis(least(wait, waitMax))
	}
	return &rounded
}

// A starter starts a handler's call, and hands on the job's outcome however the call ends.
type starter func(ctx context.Context, job *Job, ended func(outcome))

func (handler Handler) start(ctx context.Context, job *Job, ended func(outcome)) {
	handle := func(ctx context.Context, _ []*Job) error { return handler(ctx, job) }
	go call(ctx, handle, []*Job{job}, func(ends []outcome) { ended(ends[0]) })
}

func call(ctx context.Context, handle func(context.Context, []*Job) error, jobs []*Job, ended func([]outcome)) {
	watched := &watchedContext{Context: ctx}
	err := errors.New("the handler's goroutine exited")
	defer func() {
		if cause := recover(); cause != nil {
			err = panicked(cause)
		}
		// A handler that was told to stop may have ended with its work half done.
		wasStopped := watched.isWatched.Load() && ctx.Err() != nil
		ends := make([]outcome, len(jobs))
		for i, job := range jobs {
			if ends[i] = outcomeOf(job, err); wasStopped {
				ends[i] = outcome{Action: "release"}
			}
		}
		ended(ends)
	}()
	// The handler may reorder its slice.
	err = handle(watched, append([]*Job(nil), jobs...))
}

func panicked(cause any) error { return fmt.Errorf("panic: %v\n\n%s", cause, debug.Stack()) }

func outcomeOf(job *Job, err error) (end outcome) {
	// The error's methods are the handler's code too, and may be those of a nil pointer.
	defer func() {
		if cause := recover(); cause != nil {
			end = outcome{Action: "fail", Error: shorten(panicked(cause).Error())}
		}
	}()
	if job.Err != nil {
		err = job.Err
	}
	if err == nil && len(job.Result) > resultBytesMax {
		err = Permanent(fmt.Errorf("the result must be at most %d bytes, got %d", resultBytesMax, len(job.Result)))
	}
	if err == nil && job.followUps.problem != nil {
		err = job.followUps.problem
	}
	if err == nil {
		// The handler may use its buffer again while the outcome waits.
		result := append([]byte(nil), job.Result...)
		return outcome{Action: "complete", Result: result, FollowUps: job.followUps.encoded, SettlesIfRefused: job.followUps.encoded != nil}
	}
	end = outcome{Action: "fail"}
	if chosen := (*failure)(nil); errors.As(err, &chosen) {
		end = chosen.outcome
	}
	if end.Action == "fail" {
		end.Error = shorten(err.Error())
	}
	return end
}

func shorten(text string) string {
	if len(text) <= 2*errorEndBytes {
		return text
	}
	return text[:errorEndBytes] + text[len(text)-errorEndBytes:]
}

// A watchedContext notes whether its holder could have learned of its end.
type watchedContext struct {
	context.Context
	isWatched atomic.Bool
}

func (c *watchedContext) Done() <-chan struct{} {
	c.isWatched.Store(true)
	return c.Context.Done()
}

func (c *watchedContext) Err() error {
	c.isWatched.Store(true)
	return c.Context.Err()
}

// Value is how context.Cause finds the context that can be cancelled, without a call of Done or Err.
func (c *watchedContext) Value(key any) any {
	value := c.Context.Value(key)
	if _, isContext := value.(context.Context); isContext {
		c.isWatched.Store(true)
	}
	return value
}
