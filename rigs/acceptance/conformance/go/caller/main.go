// The Go client's part in ScriptedInterfacesTest. DriverCalls describes the lines.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"conformance/support"
	"tidewater"
)

// A form has the fields of all verbs.
type form struct {
	ID, Queue, Type, Tenant, Payload string
	Priority                         tidewater.Priority
	Headers                          map[string]string
	Delay                            int64  `json:"delay_ms"`
	ExpiresIn                        int64  `json:"expires_in_ms"`
	IfRunning                        string `json:"if_running"`
	OrderKey                         string `json:"order_key"`

	Types     []string
	Worker    string
	Wait      int64 `json:"wait_ms"`
	LeaseTime int64 `json:"lease_ms"`

	Lease, Action, Result, Error string
	Permanent                    bool
	RetryIn                      *int64 `json:"retry_in_ms"`
}

var (
	client *tidewater.Client
	leases atomic.Int64
	// endings has, for each lease, the function that ends its handler and waits for its worker.
	endings sync.Map
)

func main() {
	client = support.Must(tidewater.New(tidewater.Config{Servers: os.Args[1:]}))
	verbs := map[string]func(form) (any, error){"enqueue": enqueue, "work": work, "end": end}
	for lines := json.NewDecoder(os.Stdin); ; {
		var number int
		var verb string
		var fields form
		if lines.Decode(&[]any{&number, &verb, &fields}) != nil {
			return
		}
		go func() {
			result, err := verbs[verb](fields)
			if errors.Is(err, tidewater.ErrUnknown) {
				result = "Unknown"
			} else if err != nil {
				_, details := support.Failure(err)
				result = details.Code
			}
			fmt.Printf("%s\n", support.Must(json.Marshal([]any{number, result})))
		}()
	}
}

func millis(count int64) time.Duration { return time.Duration(count) * time.Millisecond }

func enqueue(f form) (any, error) {
	receipt, err := client.Enqueue(context.Background(), tidewater.NewJob{
		ID: f.ID, Queue: f.Queue, Type: f.Type, Tenant: f.Tenant, Payload: []byte(f.Payload),
		Priority: f.Priority, Headers: f.Headers, OrderKey: f.OrderKey,
		Delay: millis(f.Delay), ExpiresIn: millis(f.ExpiresIn), RunAgain: f.IfRunning != "",
	})
	return support.Status(receipt), err
}

func work(f form) (any, error) {
	ctx, stop := context.WithTimeout(context.Background(), millis(f.Wait))
	defer stop()
	offers, stopped := make(chan any, 1), make(chan error, 1)
	handler := func(_ context.Context, job *tidewater.Job) error {
		stop()
		lease, outcomes := fmt.Sprint("worker ", leases.Add(1)), make(chan form)
		endings.Store(lease, func(outcome form) error {
			outcomes <- outcome
			return <-stopped
		})
		offers <- offerOf(job, lease, f.LeaseTime)
		return act(job, <-outcomes)
	}
	worker := tidewater.Worker{Queue: f.Queue, Name: f.Worker, Slots: 1, Lease: millis(f.LeaseTime), Grace: time.Hour}
	if len(f.Types) > 0 {
		worker.Handlers = map[string]tidewater.Handler{f.Types[0]: handler}
	} else {
		worker.Fallback = handler
	}
	go func() { stopped <- client.Work(ctx, worker) }()
	select {
	case offer := <-offers:
		return []any{offer}, nil
	case err := <-stopped:
		return []any{}, err
	}
}

func end(f form) (any, error) {
	ending, _ := endings.Load(f.Lease)
	return nil, ending.(func(form) error)(f)
}

func offerOf(job *tidewater.Job, lease string, leaseMillis int64) map[string]any {
	offer := map[string]any{
		"id": job.ID, "queue": job.Queue, "type": job.Type, "priority": job.Priority, "attempt": job.Attempt,
		"payload": string(job.Payload), "lease": lease, "lease_ms": leaseMillis,
	}
	if job.Headers != nil {
		offer["headers"] = job.Headers
	}
	if job.Tenant != "" {
		offer["tenant"] = job.Tenant
	}
	if job.OrderKey != "" {
		offer["order_key"], offer["sequence"] = job.OrderKey, job.Sequence
	}
	return offer
}

func act(job *tidewater.Job, f form) error {
	var wait time.Duration
	if f.RetryIn != nil {
		wait = millis(*f.RetryIn)
	}
	switch {
	case f.Action == "release":
		return tidewater.Snooze(wait)
	case f.Permanent:
		return tidewater.Permanent(errors.New(f.Error))
	case f.Action == "fail" && f.RetryIn != nil:
		return tidewater.RetryIn(wait, errors.New(f.Error))
	case f.Action == "fail":
		return errors.New(f.Error)
	}
	job.Result = []byte(f.Result)
	return nil
}
