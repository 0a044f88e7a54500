// The Go client's part in HttpMishapsTest, which describes the cases.
package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"math"
	"os"
	"time"

	"conformance/support"
	"tidewater"
)

func main() {
	name, queue := os.Args[1], os.Args[3]
	config := tidewater.Config{Servers: os.Args[2:3]}
	if name == "timeout" || name == "impatient" {
		config.Timeout = 500 * time.Millisecond
	}
	client := support.Must(tidewater.New(config))
	defer client.Close()
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	job := tidewater.NewJob{Type: "t", Queue: queue}
	enqueue := func() {
		_, err := client.Enqueue(ctx, job)
		tell(err)
	}
	work := func(worker tidewater.Worker) {
		go func() {
			support.Must(io.ReadAll(os.Stdin))
			stop()
		}()
		worker.Queue = queue
		tell(client.Work(ctx, worker))
	}

	switch name {
	case "timeout":
		enqueue()
		enqueue()
	case "closed":
		client.Close()
		enqueue()
		work(tidewater.Worker{Fallback: doNothing})
	case "burst":
		job.Payload, job.Delay = bytes.Repeat([]byte("x"), 1000), time.Hour
		pendings := make([]*tidewater.Pending, 2000)
		for i := range pendings {
			pendings[i] = client.Submit(ctx, job)
		}
		for _, pending := range pendings {
			support.Must(pending.Wait())
		}
		fmt.Println("result", len(pendings))
	case "failures":
		work(tidewater.Worker{Fallback: failOddly, Slots: 1, Grace: math.MaxInt64})
	case "results":
		work(tidewater.Worker{Fallback: resultOf(60_000)})
	case "modest":
		work(tidewater.Worker{Fallback: resultOf(1000)})
	case "impatient":
		work(tidewater.Worker{Fallback: doNothing})
	default:
		log.Fatal("no such case")
	}
}

func tell(err error) {
	if err != nil {
		kind, _ := support.Failure(err)
		fmt.Println("result", kind)
	}
}

func doNothing(context.Context, *tidewater.Job) error { return nil }

func resultOf(size int) tidewater.Handler {
	return func(_ context.Context, job *tidewater.Job) error {
		job.Result = bytes.Repeat([]byte("x"), size)
		return nil
	}
}

func failOddly(_ context.Context, job *tidewater.Job) error {
	if job.ID == "object" {
		panic(errors.New("no text"))
	}
	return tidewater.Snooze(math.MaxInt64)
}
