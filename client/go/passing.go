package tidewater

import (
	"context"
	"regexp"
	"strconv"
	"time"
)

const (
	// A batch that has no answer after so long, and after the time that a thin link needs for it, is passed.
	hungTime         = time.Second
	thinLinkByteTime = time.Millisecond / 64
	passingInterval  = 50 * time.Millisecond
)

// A whole ID includes its job's order key, and starts with that key's length in bytes.
var wholeID = regexp.MustCompile(`(?s)^~([0-9a-f]{2})[0-9a-f]{6}~(.+)`)

// ties gives values of which jobs that must keep their order have one in common.
func (p *Pending) ties() []string {
	ties := []string{p.id, p.orderKey, p.batch}
	if found := wholeID.FindStringSubmatch(p.id); found != nil {
		length, _ := strconv.ParseInt(found[1], 16, 0)
		ties = append(ties, found[2][:least(int(length), len(found[2]))])
	}
	return ties
}

// passIfHung sends the jobs that need not follow this batch beside it, if it hangs. Their tries end with ctx.
// Until the function that it gives has returned, the open jobs and the fence are not the caller's.
func (p *producer) passIfHung(ctx context.Context, hung []*Pending) (stop func()) {
	wait := hungTime
	for _, job := range hung {
		wait += time.Duration(len(job.encoded)) * thinLinkByteTime
	}
	out, answered := context.WithCancel(ctx)
	ended := make(chan struct{})
	passing := time.AfterFunc(wait, func() {
		defer close(ended)
		for out.Err() == nil {
			sleep(out, p.pass(ctx, hung))
		}
	})
	return func() {
		answered()
		if !passing.Stop() {
			<-ended
		}
	}
}

// pass makes at most one try, and gives the wait before the next. A job keeps its place until it has a result.
func (p *producer) pass(ctx context.Context, hung []*Pending) time.Duration {
	now := time.Now()
	free := p.freeOf(hung, now)
	if len(free) == 0 {
		return passingInterval
	}
	answer, err := p.post(ctx, free, p.fence.header(hung[0].serial, serialsOf(free), 0, now))
	if isRefusedAsWhole(err) {
		return replyTimeMax
	}
	unsettled, inDoubt := endTries(free, now, answer, err)
	p.fence.inDoubt = p.fence.inDoubt || inDoubt
	isSettled := map[*Pending]bool{}
	for _, job := range free {
		isSettled[job] = true
	}
	for _, job := range unsettled {
		isSettled[job] = false
	}
	var open []*Pending
	for _, job := range p.open {
		if !isSettled[job] {
			open = append(open, job)
		}
	}
	if p.open = open; len(unsettled) == len(free) {
		return hungTime
	}
	return 0
}

// freeOf gives a batch of waiting jobs that have no tie to the hung ones, or to any job that stays behind.
func (p *producer) freeOf(hung []*Pending, now time.Time) (free []*Pending) {
	for len(p.open) < batchItemsMax && len(p.submitted) > 0 {
		p.take(<-p.submitted)
	}
	held := map[string]bool{}
	hold := func(job *Pending) {
		for _, tie := range job.ties() {
			held[tie] = tie != ""
		}
	}
	for _, job := range hung {
		hold(job)
	}
	bytes := 0
	for _, job := range p.open {
		mayGo, mustWait := job.beginTry(now)
		for _, tie := range job.ties() {
			mustWait = mustWait || held[tie]
		}
		if mustWait {
			hold(job)
		} else if mayGo {
			if bytes += len(job.encoded) + 1; len(free) == batchItemsMax || bytes > batchBytesMax && len(free) > 0 {
				break
			}
			free = append(free, job)
		}
	}
	return free
}
