package tidewater

import (
	"context"
	"fmt"
	"log"
	"net/http"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

const (
	pollWait = 15 * time.Second
	// A worker takes no jobs while the outcomes that await their results weigh more than this, in bytes.
	backlogMax = 4 << 20
	// The leases of bulky outcomes are renewed over the link that they wait for.
	backlogRenewalsPerSecondMax = 400
)

// A Worker says which jobs [Client.Work] takes, and how it runs them. It needs at least one handler.
type Worker struct {
	// Handlers has a handler for each type. The worker takes no other types, unless it has a Fallback.
	Handlers map[string]Handler
	// Bulk has the types whose jobs share calls.
	Bulk map[string]Bulk
	// Fallback runs the jobs of every other type.
	Fallback Handler
	// Queue is "default" if it is empty.
	Queue string
	// Name is for the list of workers. The default is the process's ID and its host.
	Name string
	// Slots is how many jobs run at once. The default is 16, and twice the Max of each Bulk more.
	Slots int
	// Lease is how long a job stays with this worker if it goes silent. The default is the policy's.
	Lease time.Duration
	// Grace is how long running jobs may go on once the worker is stopped. The default is 30 s.
	Grace time.Duration
	// OnWarning is told of trouble that the worker gets past, from any goroutine. The default writes to package log.
	OnWarning func(error)
}

// Work runs jobs, each on a goroutine, until ctx ends. It then takes no more, lets the running ones go on for
// their grace, and gives back those that are left, which costs them no attempt.
// It returns nil once their outcomes are reported, or an [*Error] if the cluster has turned the worker away.
//
// Handlers' contexts have the values of ctx, but do not end with it.
func (c *Client) Work(ctx context.Context, options Worker) error {
	if c.producer.hasClosed() {
		return closed()
	}
	if err := options.complete(); err != nil {
		return err
	}
	stop, stopNow := context.WithCancel(ctx)
	defer stopNow()
	grace, endGrace := context.WithCancel(valuesOf{ctx})
	defer endGrace()
	go func() {
		<-stop.Done()
		sleep(grace, options.Grace)
		endGrace()
	}()

	w := &worker{Worker: options, nodes: c.nodes, reporter: c.reporter, stop: stop, grace: grace, freed: make(chan struct{}, 1)}
	w.groups = make(map[string]*group, len(options.Bulk))
	for name, bulk := range options.Bulk {
		w.groups[name] = &group{Bulk: bulk, grace: grace}
	}
	err := w.takeJobs()
	stopNow()
	w.runs.Wait()
	return err
}

// complete checks the options and fills in their defaults.
func (w *Worker) complete() *Error {
	if len(w.Handlers)+len(w.Bulk) == 0 && w.Fallback == nil {
		return invalid("a worker needs Handlers, Bulk or a Fallback")
	}
	if w.Slots < 0 || w.Lease < 0 || w.Grace < 0 {
		return invalid("Slots, Lease and Grace must not be negative")
	}
	handlers := make(map[string]Handler, len(w.Handlers))
	for name, handler := range w.Handlers {
		if handler == nil {
			return invalid("the handler of %q is nil", name)
		}
		handlers[name] = handler
	}
	w.Handlers = handlers
	slots := 16
	for name, bulk := range w.Bulk {
		switch {
		case bulk.Handler == nil || bulk.Max < 1 || bulk.Wait <= 0:
			return invalid("the Bulk of %q needs a Handler, a Max and a Wait", name)
		case w.Slots > 0 && bulk.Max > w.Slots:
			return invalid("the Max of %q must be at most Slots, which is %d", name, w.Slots)
		case handlers[name] != nil:
			return invalid("%q is in both Handlers and Bulk", name)
		}
		// One call fills while another runs.
		slots += 2 * bulk.Max
	}
	host, _ := os.Hostname()
	w.Name = orDefault(w.Name, fmt.Sprintf("%.64s", strconv.Itoa(os.Getpid())+"@"+host))
	w.Queue = orDefault(w.Queue, "default")
	w.Slots = orDefault(w.Slots, slots)
	w.Grace = orDefault(w.Grace, 30*time.Second)
	if w.OnWarning == nil {
		w.OnWarning = func(err error) { log.Print(err) }
	}
	return nil
}

// A worker takes jobs while it has free slots.
type worker struct {
	Worker
	nodes    *nodes
	reporter *reporter
	groups   map[string]*group
	// stop ends when no more jobs may start, and grace when the running ones must go back.
	stop, grace context.Context

	runs      sync.WaitGroup
	busySlots atomic.Int64
	backlog   atomic.Int64
	// freed tells that one of those two has fallen.
	freed chan struct{}
}

func (w *worker) takeJobs() error {
	for failures := 0; w.awaitRoom(); {
		err := w.poll()
		if err == nil {
			failures = 0
			continue
		}
		if !err.mayPass() {
			return err
		}
		if failures++; failures%8 == 0 {
			w.OnWarning(err)
		}
		sleep(w.stop, pause(failures))
	}
	return nil
}

// awaitRoom returns false once the worker is stopped.
func (w *worker) awaitRoom() bool {
	for w.busySlots.Load() >= int64(w.Slots) || w.backlog.Load() > backlogMax {
		select {
		case <-w.freed:
		case <-w.stop.Done():
			return false
		}
	}
	return w.stop.Err() == nil
}

func (w *worker) poll() *Error {
	request := struct {
		Queue       string   `json:"queue"`
		Worker      string   `json:"worker"`
		Types       []string `json:"types,omitempty"`
		Max         int      `json:"max"`
		WaitMillis  int64    `json:"wait_ms"`
		LeaseMillis int64    `json:"lease_ms,omitempty"`
	}{w.Queue, w.Name, w.types(), least(w.Slots-int(w.busySlots.Load()), batchItemsMax), millis(pollWait), millis(w.Lease)}
	header := http.Header{"Tidewater-Queues": {strconv.Itoa(process.countQueues(w.Queue))}}

	askedAt := time.Now()
	answer, err := w.nodes.poll(w.stop, marshal(request), header)
	if err != nil {
		return err
	}
	// Without the header, the leases count from the request.
	waited, _ := strconv.ParseInt(answer.header.Get("Tidewater-Waited"), 10, 64)
	leasedAt := askedAt.Add(least(duration(waited), time.Since(askedAt)))
	w.busySlots.Add(int64(len(answer.Jobs)))
	w.runs.Add(len(answer.Jobs))
	for _, job := range answer.Jobs {
		go func(job delivery) {
			defer w.runs.Done()
			w.run(&job, leasedAt)
		}(job)
	}
	return nil
}

func (w *worker) types() (names []string) {
	if w.Fallback == nil {
		for name := range w.Handlers {
			names = append(names, name)
		}
		for name := range w.groups {
			names = append(names, name)
		}
	}
	return names
}

func (w *worker) handlerOf(jobType string) Handler {
	if handler, ok := w.Handlers[jobType]; ok {
		return handler
	}
	return w.Fallback
}

// reportingBegins frees the job's slot, and counts its outcome instead.
func (w *worker) reportingBegins(weight int64) {
	w.backlog.Add(weight)
	w.busySlots.Add(-1)
	w.wake()
}

func (w *worker) reportingEnds(weight int64) {
	w.backlog.Add(-weight)
	w.wake()
}

// weightOf gives an outcome's share of the backlog.
func weightOf(end outcome, lease time.Duration) int64 {
	size := int64(end.size())
	if !end.isBulky() {
		// Its lease is not renewed, so few bytes may wait ahead of it. The constant stands for its goroutine.
		return 256 + 16*size
	}
	renewalsPerSecond := 3 / lease.Seconds()
	if ofRenewals := int64(backlogMax * renewalsPerSecond / backlogRenewalsPerSecondMax); ofRenewals > size {
		return ofRenewals
	}
	return size
}

func (w *worker) wake() {
	select {
	case w.freed <- struct{}{}:
	default:
	}
}

// valuesOf has a context's values, and never ends. Go 1.21 calls this context.WithoutCancel.
type valuesOf struct{ context.Context }

func (valuesOf) Deadline() (time.Time, bool) { return time.Time{}, false }
func (valuesOf) Done() <-chan struct{}       { return nil }
func (valuesOf) Err() error                  { return nil }
