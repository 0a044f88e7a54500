package tidewater

import (
	"context"
	"encoding/json"
	"net/http"
	"sync"
	"time"
)

const (
	// How long an outcome is tried. Less might end within one try at a silent node, and the job would run again.
	reportTimeMax = time.Minute

	// Small batches let a thin link carry a few at once.
	reportBytesMax = 128 << 10
	reportsOpenMax = 3
	bulkyBytesMin  = 1000

	// A request of small outcomes that takes longer no longer counts as open, as it may wait for a stopped shard.
	stragglerTime = 500 * time.Millisecond
)

// An outcome is a worker's word on a lease, as the HTTP API takes it.
type outcome struct {
	Lease         string `json:"lease"`
	Action        string `json:"action"`
	Result        []byte `json:"result_base64,omitempty"`
	Error         string `json:"error,omitempty"`
	RetryInMillis *int64 `json:"retry_in_ms,omitempty"`
	Permanent     bool   `json:"permanent,omitempty"`
	LeaseMillis   int64  `json:"lease_ms,omitempty"`
	PrecedesStart bool   `json:"precedes_start,omitempty"`

	FollowUps        []json.RawMessage `json:"enqueue,omitempty"`
	SettlesIfRefused bool              `json:"settle_if_refused,omitempty"`
}

func (o outcome) size() int {
	size := len(o.Result) + len(o.Error)
	for _, followUp := range o.FollowUps {
		size += len(followUp)
	}
	return size
}

// isBulky says whether it may wait for long, behind others of its size.
func (o outcome) isBulky() bool { return o.size() >= bulkyBytesMin }

// A reporter sends a client's outcomes. Each kind has a line of its own, so that no result holds up a renewal.
type reporter struct {
	renewals, small, bulky line
}

func newReporter(nodes *nodes) *reporter {
	return &reporter{
		renewals: line{nodes: nodes, stragglerTime: stragglerTime},
		small:    line{nodes: nodes, stragglerTime: stragglerTime},
		bulky:    line{nodes: nodes, stragglerTime: replyTimeMax},
	}
}

// send tries until the outcome has a result, or ctx or its time ends. It returns whether the lease still held.
func (r *reporter) send(ctx context.Context, o outcome, lease time.Duration) (held bool, err *Error) {
	ctx, cancel := context.WithTimeout(ctx, reportTimeMax)
	defer cancel()
	item := report{ctx: ctx, encoded: marshal(o), verdicts: make(chan verdict, 2)}
	// A proxy may have given the request to a hung node, and the probes to others, so a copy goes out beside it.
	// Two thirds of a lease are left when an outcome is sent, so the copy is still in time.
	copying := time.NewTimer(lease / 4)
	defer copying.Stop()
	line := &r.small
	if o.Action == "extend" {
		line = &r.renewals
	} else if o.isBulky() {
		line = &r.bulky
		copying.Stop()
	}

	err = unknown("no node answered an outcome in time")
	line.add(item)
	for failures := 1; ; failures++ {
		select {
		case <-ctx.Done():
			return false, err
		case <-copying.C:
			line.add(item)
		case v := <-item.verdicts:
			if err = v.err; err == nil || !err.mayPass() {
				return v.status == "ok", err
			}
			if sleep(ctx, pause(failures)) {
				line.add(item)
			}
		}
	}
}

// A report is one try of an outcome.
type report struct {
	ctx     context.Context
	encoded []byte
	// verdicts has room for the try and its copy.
	verdicts chan verdict
}

type verdict struct {
	status string
	err    *Error
}

// A line sends a report at once when idle, and in batches when busy.
type line struct {
	nodes         *nodes
	stragglerTime time.Duration

	mutex   sync.Mutex
	waiting []report
	senders int
}

func (l *line) add(item report) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.waiting = append(l.waiting, item)
	if l.senders < reportsOpenMax {
		l.senders++
		go l.drain()
	}
}

func (l *line) drain() {
	for batch := l.nextBatch(); len(batch) > 0; batch = l.nextBatch() {
		open, answered := context.WithCancel(context.Background())
		go func(batch []report) {
			defer answered()
			l.post(batch)
		}(batch)
		sleep(open, l.stragglerTime)
	}
}

// nextBatch counts its caller out of the senders if nothing waits.
func (l *line) nextBatch() (batch []report) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for bytes := 0; len(l.waiting) > 0 && len(batch) < batchItemsMax; l.waiting = l.waiting[1:] {
		item := l.waiting[0]
		if item.ctx.Err() != nil {
			continue
		}
		if bytes += len(item.encoded); bytes > reportBytesMax && len(batch) > 0 {
			break
		}
		batch = append(batch, item)
	}
	if len(batch) == 0 {
		l.waiting = nil
		l.senders--
	}
	return batch
}

func (l *line) post(batch []report) {
	items := make([][]byte, len(batch))
	for i, item := range batch {
		items[i] = item.encoded
	}
	answer, err := l.nodes.postBatch(context.Background(), "outcomes", items, http.Header{})
	if err != nil && (err.Code == codeTooLarge || err.Code == codeInvalid) && len(batch) > 1 {
		l.post(batch[:len(batch)/2])
		l.post(batch[len(batch)/2:])
		return
	}
	for i, item := range batch {
		if err != nil {
			item.verdicts <- verdict{err: err}
		} else {
			item.verdicts <- verdict{answer.Results[i].Status, answer.Results[i].err()}
		}
	}
}
