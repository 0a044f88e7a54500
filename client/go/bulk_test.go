package tidewater

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"
)

func bulkOf(max int, wait time.Duration, handler func(context.Context, []*Job) error) map[string]Bulk {
	return map[string]Bulk{"t": {Max: max, Wait: wait, Handler: handler}}
}

func jobsWith(count int, maxRunMillis int64) (jobs []delivery) {
	for i := 0; i < count; i++ {
		jobs = append(jobs, jobWith(fmt.Sprint(i), maxRunMillis))
	}
	return jobs
}

func TestFullCallsBeginWithoutTheirWaitAndEachJobHasItsOwnOutcome(t *testing.T) {
	client, outcomes := nodeWith(t, jobsWith(6, hourMillis)...)
	startWork(t, context.Background(), client, Worker{Bulk: bulkOf(3, time.Hour, func(_ context.Context, jobs []*Job) error {
		jobs[0], jobs[2] = jobs[2], jobs[0]
		for _, job := range jobs {
			if job.ID == "4" {
				job.Err = Permanent(errors.New("own"))
			}
		}
		return fmt.Errorf("of %d", len(jobs))
	})})
	for i := 0; i < 6; i++ {
		got := <-outcomes
		want := outcome{Lease: got.Lease, Action: "fail", Error: "of 3"}
		if got.Lease == "4" {
			want.Error, want.Permanent = "own", true
		}
		if string(marshal(got)) != string(marshal(want)) {
			t.Errorf("got %+v", got)
		}
	}
}

func TestJobsThatAwaitACallGoBackUnstartedAtAStop(t *testing.T) {
	client, outcomes := nodeWith(t, jobsWith(3, hourMillis)...)
	working, stop := context.WithCancel(context.Background())
	defer stop()
	startWork(t, working, client, Worker{Bulk: bulkOf(2, time.Hour, func(context.Context, []*Job) error {
		stop()
		return nil
	})})
	counts := map[string]int{}
	for i := 0; i < 3; i++ {
		got := <-outcomes
		counts[fmt.Sprint(got.Action, " ", got.PrecedesStart)]++
	}
	if counts["complete false"] != 2 || counts["release true"] != 1 {
		t.Errorf("got %v", counts)
	}
}

func TestACallIsToldToStopOnlyOnceAllOfItsJobsAre(t *testing.T) {
	for _, otherMillis := range []int64{1, hourMillis} {
		client, outcomes := nodeWith(t, jobWith("short", 1), jobWith("other", otherMillis))
		contexts, finish := make(chan context.Context), make(chan struct{})
		startWork(t, context.Background(), client, Worker{Bulk: bulkOf(2, time.Hour, func(ctx context.Context, _ []*Job) error {
			contexts <- ctx
			<-finish
			return ctx.Err()
		})})
		ctx, want := <-contexts, "complete"
		if got := <-outcomes; got.Action != "fail" {
			t.Errorf("got %+v first", got)
		}
		if otherMillis == 1 {
			<-ctx.Done()
			want = "fail"
		}
		close(finish)
		if got := <-outcomes; got.Action != want {
			t.Errorf("got %+v, and not %s", got, want)
		}
	}
}

func TestAPanicLeavesEachJobItsOwnFailure(t *testing.T) {
	client, outcomes := nodeWith(t, jobsWith(2, hourMillis)...)
	startWork(t, context.Background(), client, Worker{Bulk: bulkOf(2, time.Hour, func(_ context.Context, jobs []*Job) error {
		jobs[0].Err = Snooze(time.Second)
		panic("x")
	})})
	if both := (<-outcomes).Action + " " + (<-outcomes).Action; both != "fail release" && both != "release fail" {
		t.Errorf("got %s", both)
	}
}

func TestJobsThatCanExpireStayTogetherAsTheyTellOfTheirStarts(t *testing.T) {
	jobs := jobsWith(3, hourMillis)
	jobs[0].Expires, jobs[1].Expires = true, true
	client, outcomes := nodeWith(t, jobs...)
	startWork(t, context.Background(), client, Worker{Bulk: bulkOf(3, time.Hour, func(_ context.Context, jobs []*Job) error {
		return fmt.Errorf("of %d", len(jobs))
	})})
	if got := <-outcomes; got.Error != "of 3" {
		t.Errorf("got %+v", got)
	}
}
