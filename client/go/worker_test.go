package tidewater

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"time"
)

const hourMillis = 3_600_000

// nodeWith gives a client of a node that delivers these jobs once, and the outcomes that it gets, less renewals.
func nodeWith(t *testing.T, jobs ...delivery) (*Client, <-chan outcome) {
	replies, outcomes := make(chan []delivery, 1), make(chan outcome, 100)
	replies <- jobs
	return clientOf(t, func(w http.ResponseWriter, r *http.Request) {
		var request struct{ Outcomes []outcome }
		_ = json.NewDecoder(r.Body).Decode(&request)
		switch r.URL.Path {
		case "/v1/outcomes":
			for _, each := range request.Outcomes {
				if each.Action != "extend" {
					outcomes <- each
				}
			}
			fmt.Fprint(w, results(len(request.Outcomes), "ok"))
		case "/v1/leases":
			given := []delivery{}
			select {
			case given = <-replies:
			case <-time.After(10 * time.Millisecond):
			}
			_ = json.NewEncoder(w).Encode(map[string]any{"jobs": given})
		}
	}), outcomes
}

func jobWith(id string, maxRunMillis int64) delivery {
	return delivery{ID: id, Lease: id, Type: "t", LeaseMillis: hourMillis, MaxRunMillis: maxRunMillis}
}

// startWork runs a worker until ctx or the test ends.
func startWork(t *testing.T, ctx context.Context, client *Client, worker Worker) {
	ctx, stop := context.WithCancel(ctx)
	ended := make(chan error)
	worker.OnWarning = func(err error) { t.Log(err) }
	go func() { ended <- client.Work(ctx, worker) }()
	t.Cleanup(func() {
		stop()
		if err := <-ended; err != nil {
			t.Error(err)
		}
	})
}

func TestEachWayThatAHandlerEndsHasItsOutcome(t *testing.T) {
	for want, end := range map[string]func(*Job) error{
		`"complete","result_base64":"/w=="}`:          func(job *Job) error { job.Result = []byte{255}; return nil },
		`got 65537","permanent":true}`:                func(job *Job) error { job.Result = make([]byte, 65537); return nil },
		`"fail","error":"outer: x","permanent":true}`: func(*Job) error { return fmt.Errorf("outer: %w", Permanent(errors.New("x"))) },
		`"fail","error":"x","retry_in_ms":0}`:         func(*Job) error { return RetryIn(-time.Second, errors.New("x")) },
		`"release","retry_in_ms":1000}`:               func(*Job) error { return Snooze(time.Second) },
		`"fail","error":"panic: x\n\ngoroutine`:       func(*Job) error { panic("x") },
		`"fail","error":"panic: runtime error`:        func(*Job) error { return (*Error)(nil) },
		`"fail","error":"the handler's goroutine`:     func(*Job) error { runtime.Goexit(); return nil },
	} {
		end := end
		client, outcomes := nodeWith(t, jobWith("j", hourMillis))
		startWork(t, context.Background(), client, Worker{Fallback: func(_ context.Context, job *Job) error { return end(job) }})
		if got := string(marshal(<-outcomes)); !strings.Contains(got, want) {
			t.Errorf("%s lacks %s", got, want)
		}
	}
}

func TestAHandlerPastItsLongestRunFailsAndIsToldToStop(t *testing.T) {
	client, outcomes := nodeWith(t, jobWith("j", 1))
	told := make(chan struct{})
	startWork(t, context.Background(), client, Worker{Fallback: func(ctx context.Context, _ *Job) error {
		<-ctx.Done()
		close(told)
		return nil
	}})
	<-told
	if got := <-outcomes; got.Action != "fail" || !strings.Contains(got.Error, "max_run_ms") {
		t.Errorf("got %+v", got)
	}
}

func TestAHandlersContextHasTheWorkersValuesAndOutlastsItsStop(t *testing.T) {
	type key struct{}
	client, outcomes := nodeWith(t, jobWith("j", hourMillis))
	working, stop := context.WithCancel(context.WithValue(context.Background(), key{}, "value"))
	startWork(t, working, client, Worker{Grace: time.Hour, Fallback: func(ctx context.Context, job *Job) error {
		stop()
		job.Result = []byte(fmt.Sprint(ctx.Value(key{})))
		return ctx.Err()
	}})
	if got := <-outcomes; got.Action != "complete" || string(got.Result) != "value" {
		t.Errorf("got %+v", got)
	}
}

func TestWorkGivesAJobBackAndReturnsThoughItsHandlerNeverDoes(t *testing.T) {
	client, outcomes := nodeWith(t, jobWith("j", hourMillis))
	working, stop := context.WithCancel(context.Background())
	defer stop()
	err := client.Work(working, Worker{Grace: time.Millisecond, Fallback: func(context.Context, *Job) error {
		stop()
		select {}
	}})
	if err != nil || len(outcomes) != 1 {
		t.Fatalf("Work gave %v, after %d outcomes", err, len(outcomes))
	}
	if got := <-outcomes; got.Action != "release" || got.PrecedesStart {
		t.Errorf("got %+v", got)
	}
}

func TestAWrongWorkerIsRefused(t *testing.T) {
	client := clientOf(t, func(http.ResponseWriter, *http.Request) { t.Error("a request came") })
	handler := func(context.Context, *Job) error { return nil }
	bulk := bulkOf(2, time.Second, func(context.Context, []*Job) error { return nil })
	for i, worker := range []Worker{
		{},
		{Handlers: map[string]Handler{"t": nil}},
		{Fallback: handler, Slots: -1},
		{Bulk: map[string]Bulk{"t": {}}},
		{Bulk: bulk, Slots: 1},
		{Bulk: bulk, Handlers: map[string]Handler{"t": handler}},
	} {
		if err := client.Work(context.Background(), worker); !errors.Is(err, ErrNotDone) {
			t.Errorf("worker %d gave %v", i, err)
		}
	}
}

// context.Cause needs Go 1.20, so this asks for the same value in a way that every version has.
func TestAContextThatGaveAwayItsCancellerCountsAsWatched(t *testing.T) {
	type key struct{}
	cancelled, cancel := context.WithCancel(context.Background())
	cancel()
	for value, want := range map[any]string{"plain": "complete", cancelled: "release"} {
		handle := func(ctx context.Context, _ []*Job) error { ctx.Value(key{}); return nil }
		call(context.WithValue(cancelled, key{}, value), handle, []*Job{{}}, func(ends []outcome) {
			if ends[0].Action != want {
				t.Errorf("got %+v, and not %s", ends[0], want)
			}
		})
	}
}
