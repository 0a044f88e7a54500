package tidewater

import (
	"context"
	"sync"
	"time"
)

// Shards remember a job for five minutes, and a try may take some of that to reach them.
const resendTimeMax = 3 * time.Minute

// A Pending is an enqueue that [Client.Submit] has started.
type Pending struct {
	id      string
	encoded []byte
	serial  int64
	// ctx is the caller's, with the client's timeout. It also ends once the enqueue has its result.
	ctx    context.Context
	cancel context.CancelFunc

	mutex sync.Mutex
	// doubtfulSince is when the first try began that may have saved the job.
	doubtfulSince time.Time
	trouble       *Error
	settled       bool
	receipt       Receipt
	err           error
}

// Wait returns once the job is saved. Any error is an [*Error].
func (p *Pending) Wait() (Receipt, error) {
	<-p.ctx.Done()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.giveUp(p.ctx.Err())
	return p.receipt, p.err
}

// beginTry says whether the job may still go out, and gives it up if its time is over.
func (p *Pending) beginTry(now time.Time) (mayGo, isResend bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isResend = !p.doubtfulSince.IsZero()
	// Round(0) goes by the calendar, which also counts the time for which the machine was suspended.
	isForgotten := isResend && now.Round(0).Sub(p.doubtfulSince) >= resendTimeMax
	// In a process that has just woken, the context's timer may not have fired yet.
	deadline, _ := p.ctx.Deadline()
	if err := p.ctx.Err(); err != nil {
		p.giveUp(err)
	} else if isForgotten || !now.Before(deadline) {
		p.giveUp(context.DeadlineExceeded)
	}
	return !p.settled, isResend
}

// endTry takes the result of a try, or its error, and returns whether that settles the job.
func (p *Pending) endTry(sentAt time.Time, answer result, err *Error) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err != nil && err.mayBeDone && p.doubtfulSince.IsZero() {
		p.doubtfulSince = sentAt
	}
	p.trouble = err
	if err == nil {
		p.settle(Receipt{ID: orDefault(answer.ID, p.id), Duplicate: answer.Status == "duplicate", Batch: answer.Batch}, nil)
	} else if !err.mayPass() {
		// No try can have saved a job that is invalid.
		p.fail(Error{Code: err.Code, Message: err.Message, mayBeDone: err.Code != codeInvalid && !p.doubtfulSince.IsZero()})
	}
	return p.settled
}

func (p *Pending) giveUp(cause error) {
	if p.settled {
		return
	}
	message := cause.Error()
	if p.trouble != nil {
		message += ", after: " + p.trouble.Message
	}
	p.fail(Error{Code: codeUnavailable, Message: message, mayBeDone: true, cause: cause})
}

func (p *Pending) fail(err Error) {
	err.JobID = p.id
	p.settle(Receipt{}, &err)
}

func (p *Pending) settle(receipt Receipt, err error) {
	if !p.settled {
		p.settled, p.receipt, p.err = true, receipt, err
		p.cancel()
	}
}
