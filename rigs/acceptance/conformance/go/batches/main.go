// The Go client's part in ConformanceBatchesTest, which describes the commands.
package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log"
	"os"
	"os/signal"
	"strconv"
	"syscall"
	"time"

	"conformance/support"
	"tidewater"
)

var (
	ctx   = context.Background()
	queue = os.Args[3]
)

func main() {
	client := support.Must(tidewater.New(tidewater.Config{Servers: os.Args[2:3]}))
	count := support.Number(os.Args[4])
	switch os.Args[1] {
	case "produce":
		produce(client, count)
	case "work":
		handlers := map[string]tidewater.Handler{"part": part, "final": final, "step": step}
		log.Fatal(client.Work(ctx, tidewater.Worker{Queue: queue, Handlers: handlers}))
	default:
		bulk := map[string]tidewater.Bulk{"t": {Max: count, Wait: support.Millis(os.Args[5]), Handler: handle}}
		running, stop := signal.NotifyContext(ctx, syscall.SIGTERM)
		defer stop()
		support.Must(0, client.Work(running, tidewater.Worker{Queue: queue, Lease: support.Millis(os.Args[6]), Bulk: bulk}))
	}
}

func produce(client *tidewater.Client, count int) {
	edit := tidewater.NewJob{Type: "edit", ID: "edit", Queue: queue, RunAgain: true, Delay: 2 * time.Hour, MaxDelay: time.Minute}
	support.Must(client.Enqueue(ctx, edit))
	outer := tidewater.NewJob{Type: "final", ID: "outer", Queue: queue, AfterFinished: true, PartsTimeout: 10 * time.Minute}
	batch := support.Must(client.Batch(ctx, outer))
	for i := 0; i < count; i++ {
		support.Must(0, batch.Add(ctx, tidewater.NewJob{Type: "part", Queue: queue, Payload: []byte(strconv.Itoa(i))}))
	}
	inner := support.Must(batch.AddBatch(ctx, tidewater.NewJob{Type: "final", Queue: queue, Parts: 1}))
	support.Must(0, inner.Add(ctx, tidewater.NewJob{Type: "part", Queue: queue, Payload: []byte("0")}))
	support.Must(0, inner.Finish(ctx))
	support.Must(0, batch.Finish(ctx))
	broken := support.Must(client.Batch(ctx, tidewater.NewJob{Type: "final", ID: "broken", Queue: queue}))
	support.Must(0, broken.Add(ctx, tidewater.NewJob{Type: "*", Queue: queue}))
	_, refusal := support.Failure(broken.Finish(ctx))
	fmt.Println("refused", refusal.Code)
	holed := support.Must(client.Batch(ctx, tidewater.NewJob{Type: "final", ID: "holed", Queue: queue}))
	_, _ = holed.AddBatch(ctx, tidewater.NewJob{Type: "*", Queue: queue})
	_, refusal = support.Failure(holed.Finish(ctx))
	fmt.Println("refused", refusal.Code)
}

func part(_ context.Context, job *tidewater.Job) error {
	fmt.Println("part", job.Part, string(job.Payload))
	return nil
}

func final(_ context.Context, job *tidewater.Job) error {
	fmt.Println("final", job.Progress.Parts, job.Progress.Completed)
	return nil
}

func step(_ context.Context, job *tidewater.Job) error {
	text := string(job.Payload)
	fmt.Println("step", text, job.Attempt)
	if len(text) < 3 {
		job.ThenEnqueue(tidewater.NewJob{Type: "step", Queue: queue, Payload: []byte(text + "+")})
	} else if text == "large" {
		noise := make([]byte, 300_000)
		support.Must(rand.Read(noise))
		job.ThenEnqueue(tidewater.NewJob{Type: "next", Queue: queue, Payload: noise, Delay: -time.Second})
	} else if text == "huge" {
		for i := 0; i < 20; i++ {
			job.ThenEnqueue(tidewater.NewJob{Type: "next", Queue: queue, Payload: make([]byte, 900_000)})
		}
	} else if text == "bad" {
		job.ThenEnqueue(tidewater.NewJob{Type: "*", Queue: queue})
	}
	return nil
}

func handle(_ context.Context, jobs []*tidewater.Job) (err error) {
	fmt.Println("call", len(jobs))
	for _, job := range jobs {
		fmt.Println("start", job.ID, job.Attempt)
		if job.ID == "dies" {
			job.Err = tidewater.Permanent(errors.New("its own"))
		} else if job.ID == "throws" {
			err = tidewater.Permanent(errors.New("the call's"))
		}
	}
	return err
}
