package tidewater

import (
	"context"
	"sync"
	"time"
)

const (
	batchItemsMax = 1000
	// A link that can carry the largest job in time can then carry a batch, and nginx allows this much.
	batchBytesMax = 1<<20 - len(`{"jobs":[]}`)
)

// A producer sends a job at once when idle and in batches when busy, and again until its result is known.
// One batch is under way at a time, which keeps the jobs in order.
type producer struct {
	nodes   *nodes
	timeout time.Duration
	ended   chan struct{}

	// closing is held for reading by whoever sends on submitted.
	closing   sync.RWMutex
	isClosed  bool
	submitted chan *Pending

	// Only the goroutine of run uses these.
	fence *fence
	open  []*Pending
	// itemsMax is lowered while a batch that was refused as a whole goes in parts.
	itemsMax int
}

func startProducer(nodes *nodes, timeout time.Duration) *producer {
	p := &producer{
		nodes:     nodes,
		timeout:   timeout,
		ended:     make(chan struct{}),
		submitted: make(chan *Pending, batchItemsMax),
		fence:     newFence(),
	}
	go p.run()
	return p
}

func (p *producer) submit(ctx context.Context, job NewJob) *Pending {
	// The ID is chosen here so that every resend has the same one. A part's is made from its number.
	if job.ID == "" && job.Batch == "" {
		job.ID = randomHex(16)
	}
	return p.send(ctx, job.ID, job.encode)
}

func (p *producer) send(ctx context.Context, id string, encode func() ([]byte, *Error)) *Pending {
	pending := &Pending{id: id}
	pending.ctx, pending.cancel = context.WithTimeout(ctx, p.timeout)
	var err *Error
	if pending.encoded, err = encode(); err != nil {
		pending.fail(*err)
		return pending
	}
	p.closing.RLock()
	defer p.closing.RUnlock()
	if p.isClosed {
		pending.fail(*closed())
		return pending
	}
	select {
	case p.submitted <- pending:
	case <-pending.ctx.Done():
	}
	return pending
}

func (p *producer) hasClosed() bool {
	p.closing.RLock()
	defer p.closing.RUnlock()
	return p.isClosed
}

func (p *producer) close() {
	p.closing.Lock()
	if !p.isClosed {
		p.isClosed = true
		close(p.submitted)
	}
	p.closing.Unlock()
	<-p.ended
}

func (p *producer) run() {
	defer close(p.ended)
	for failures := 0; p.takeSubmitted(); {
		if p.try() {
			failures = 0
		} else {
			failures++
			time.Sleep(pause(failures))
		}
	}
}

// takeSubmitted waits until there is a job to send, and returns false once there will be none.
func (p *producer) takeSubmitted() bool {
	if len(p.open) == 0 {
		p.itemsMax = batchItemsMax
	}
	for len(p.open) == 0 || len(p.open) < p.itemsMax && len(p.submitted) > 0 {
		job, ok := <-p.submitted
		if !ok {
			return false
		}
		job.serial = p.fence.nextSerial()
		p.open = append(p.open, job)
	}
	return true
}

// try sends the first of the open jobs, and returns false if the next try should wait.
func (p *producer) try() bool {
	now := time.Now()
	batch, resent := p.nextBatch(now)
	if len(batch) == 0 {
		return true
	}
	items, serials := make([][]byte, len(batch)), make([]int64, len(batch))
	for i, job := range batch {
		items[i], serials[i] = job.encoded, job.serial
	}
	// After the timeout nobody awaits these jobs, and they must not hold up later ones.
	ctx, cancel := context.WithTimeout(context.Background(), p.timeout)
	defer cancel()
	answer, err := p.nodes.postBatch(ctx, "jobs", items, p.fence.header(serials, resent, now))
	p.fence.learnTime(answer.header)
	isSplit := err != nil && len(batch) > 1 && (err.Code == codeInvalid || err.Code == codeTooLarge)
	if isSplit {
		// One job or a proxy's limit can refuse the whole request, whose parts may pass.
		p.itemsMax = len(batch) / 2
		err = &Error{Code: codeUnavailable, Message: err.Message}
	}
	var unsettled []*Pending
	for i, job := range batch {
		item, itemErr := result{}, err
		if err == nil {
			item, itemErr = answer.Results[i], answer.Results[i].err()
		}
		p.fence.inDoubt = p.fence.inDoubt || itemErr != nil && itemErr.mayBeDone
		if !job.endTry(now, item, itemErr) {
			unsettled = append(unsettled, job)
		}
	}
	p.open = append(unsettled, p.open...)
	return isSplit || len(unsettled) < len(batch)
}

// nextBatch takes as many open jobs as fit. Any of the first resent of them may have been saved.
func (p *producer) nextBatch(now time.Time) (batch []*Pending, resent int) {
	for bytes := 0; len(p.open) > 0 && len(batch) < p.itemsMax; p.open = p.open[1:] {
		job := p.open[0]
		if bytes += len(job.encoded) + 1; bytes > batchBytesMax && len(batch) > 0 {
			break
		}
		if mayGo, isResend := job.beginTry(now); mayGo {
			batch = append(batch, job)
			if isResend {
				resent = len(batch)
			}
		}
	}
	return batch, resent
}
