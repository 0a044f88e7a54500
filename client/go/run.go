package tidewater

import (
	"context"
	"fmt"
	"time"
)

const (
	// A policy may grant more at first than an extension can.
	extensionMax = 12 * time.Hour
	// A job whose follow-ups a proxy will not pass on waits so long uncharged, as it does if they have no room.
	noRoomSnooze = 10 * time.Second
)

// A delivery is a leased job, as the HTTP API gives it.
type delivery struct {
	ID       string            `json:"id"`
	Queue    string            `json:"queue"`
	Type     string            `json:"type"`
	Tenant   string            `json:"tenant"`
	Priority Priority          `json:"priority"`
	Text     string            `json:"payload"`
	Bytes    []byte            `json:"payload_base64"`
	Headers  map[string]string `json:"headers"`
	Attempt  int               `json:"attempt"`
	OrderKey string            `json:"order_key"`
	Sequence int64             `json:"sequence"`
	Batch    string            `json:"batch"`
	Part     int               `json:"part"`
	Progress *Progress         `json:"progress"`

	Lease             string `json:"lease"`
	LeaseMillis       int64  `json:"lease_ms"`
	MaxRunMillis      int64  `json:"max_run_ms"`
	Expires           bool   `json:"expires"`
	StartWithinMillis *int64 `json:"start_within_ms"`
	TurnMillis        *int64 `json:"turn_ms"`
	Dispatcher        int64  `json:"dispatcher"`
}

func (d *delivery) job() *Job {
	return &Job{
		ID: d.ID, Queue: d.Queue, Type: d.Type, Tenant: d.Tenant, Priority: orDefault(d.Priority, Normal),
		Payload: append(d.Bytes, d.Text...), Headers: d.Headers,
		Attempt: d.Attempt, OrderKey: d.OrderKey, Sequence: d.Sequence,
		Batch: d.Batch, Part: d.Part, Progress: d.Progress,
	}
}

// A run is one attempt at one job. It renews the lease until it has its one outcome, and while a bulky one waits.
type run struct {
	*worker
	delivery  *delivery
	extension time.Duration
	// The lease lasts for an extension from renewedAt, at the least.
	renewedAt time.Time
	fresh     freshness
	// Only an extension keeps a job from expiring half done.
	owesStart bool
}

func (w *worker) run(job *delivery, leasedAt time.Time) {
	r := &run{
		worker:    w,
		delivery:  job,
		extension: least(duration(job.LeaseMillis), extensionMax),
		renewedAt: leasedAt,
		fresh:     newFreshness(leasedAt, job.StartWithinMillis),
		owesStart: job.Expires,
	}
	renewing, stopRenewing := context.WithCancel(context.Background())
	defer stopRenewing()

	// This also takes back any word of the job's start.
	end := outcome{Action: "release", PrecedesStart: true}
	if start := r.awaitStart(); start != nil {
		ctx, stopHandler := context.WithCancel(w.grace)
		go r.keepLease(renewing, stopHandler)
		end = r.handle(ctx, start)
		stopHandler()
	}
	end.Lease = job.Lease
	if !end.isBulky() {
		stopRenewing()
	}
	weight := weightOf(end, r.extension)
	w.reportingBegins(weight)
	defer w.reportingEnds(weight)
	if err := r.report(end); err != nil && err.Code == codeTooLarge && end.FollowUps != nil {
		r.report(outcome{Lease: job.Lease, Action: "release", RetryInMillis: waitMillis(noRoomSnooze)})
	}
}

func (r *run) report(end outcome) *Error {
	_, err := r.reporter.send(context.Background(), end, r.extension)
	if err != nil {
		r.OnWarning(err)
	}
	return err
}

// awaitStart gives what starts the job, or nil if the job must go back.
func (r *run) awaitStart() starter {
	group, isBulk := r.groups[r.delivery.Type]
	if !isBulk {
		if !r.confirm(false, true) || !process.beginTurn(r.delivery) {
			return nil
		}
		return r.handlerOf(r.delivery.Type).start
	}
	// A job steps out of its group whenever it needs a check or a renewal, so that every job of a call may start.
	var dueAt time.Time
	for mustRenew, isCalled := false, false; r.confirm(mustRenew, isCalled) && process.beginTurn(r.delivery); {
		dueAt = orDefault(dueAt, time.Now().Add(group.Wait))
		given := group.join(r.stop, dueAt, time.Now().Add(r.fresh.left()), r.renewedAt.Add(r.extension/3), r.owesStart)
		if given.start != nil {
			return given.start
		}
		process.endTurn(r.delivery)
		if mustRenew = given.next == nil; !mustRenew {
			group, dueAt, isCalled = given.next, time.Time{}, true
		}
	}
	return nil
}

// confirm takes the steps of "Before you start a job" in docs/reference/http.md, and says whether the job may start.
// It tells of the start only if that is next.
func (r *run) confirm(mustRenew, startsNext bool) bool {
	for ; r.stop.Err() == nil; mustRenew = false {
		isFresh := r.fresh.left() >= 0
		tellsOfStart := isFresh && startsNext && r.owesStart
		if isFresh && !tellsOfStart && !mustRenew {
			return true
		}
		held, _ := r.extend(r.stop, !tellsOfStart)
		if !held || r.fresh.hasExpired() {
			return false
		}
		r.fresh.checked(r.renewedAt)
		r.owesStart = r.owesStart && !tellsOfStart
	}
	return false
}

// handle stops waiting for the handler once its longest run or the worker's grace is over.
func (r *run) handle(ctx context.Context, start starter) outcome {
	overrun := time.NewTimer(duration(r.delivery.MaxRunMillis))
	defer overrun.Stop()
	ended := make(chan outcome, 1)
	start(ctx, r.delivery.job(), func(end outcome) {
		process.endTurn(r.delivery)
		ended <- end
	})
	select {
	case end := <-ended:
		return end
	case <-r.grace.Done():
		return outcome{Action: "release"}
	case <-overrun.C:
		r.OnWarning(fmt.Errorf("tidewater: job %q ran for longer than max_run_ms", r.delivery.ID))
		return outcome{Action: "fail", Error: "it ran for longer than max_run_ms"}
	}
}

// keepLease renews until ctx ends. It calls lose if the lease is lost, or runs out with no node in reach.
func (r *run) keepLease(ctx context.Context, lose func()) {
	leaseEnd := time.AfterFunc(time.Until(r.renewedAt.Add(r.extension)), lose)
	defer leaseEnd.Stop()
	for askedAt := r.renewedAt; sleep(ctx, time.Until(askedAt.Add(r.extension/3))); {
		askedAt = time.Now()
		if held, err := r.extend(ctx, false); held {
			leaseEnd.Reset(time.Until(r.renewedAt.Add(r.extension)))
		} else if err == nil {
			lose()
			return
		}
	}
}

func (r *run) extend(ctx context.Context, precedesStart bool) (held bool, err *Error) {
	askedAt := time.Now()
	renewal := outcome{Lease: r.delivery.Lease, Action: "extend", LeaseMillis: millis(r.extension), PrecedesStart: precedesStart}
	held, err = r.reporter.send(ctx, renewal, r.extension)
	if held {
		r.renewedAt = askedAt
	} else if err != nil && ctx.Err() == nil {
		r.OnWarning(err)
	}
	return held, err
}
