// The Go client's part in the conformance tests. Conformance.java describes the commands.
package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log"
	"os"
	"os/signal"
	"strings"
	"sync"
	"syscall"
	"time"

	"conformance/support"
	"tidewater"
)

func main() {
	command, servers, queue, numbers := os.Args[1], os.Args[2], os.Args[3], os.Args[4:]
	config := tidewater.Config{Servers: strings.Split(servers, ","), Token: os.Getenv("TIDEWATER_TOKEN")}
	if authority := os.Getenv("TIDEWATER_TLS_CA"); os.Getenv("REREADS_CA") != "" {
		config.CAFile = authority
	} else if authority != "" {
		config.TLS = &tls.Config{RootCAs: x509.NewCertPool()}
		config.TLS.RootCAs.AppendCertsFromPEM(support.Must(os.ReadFile(authority)))
	}
	client := support.Must(tidewater.New(config))
	defer client.Close()
	if command == "produce" {
		produce(client, queue, support.Number(numbers[0]), support.Millis(numbers[1]))
		return
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	err := client.Work(ctx, tidewater.Worker{
		Handlers: map[string]tidewater.Handler{"t": handle},
		Queue:    queue,
		Slots:    support.Number(numbers[0]),
		Lease:    support.Millis(numbers[1]),
		// Zero would mean the default.
		Grace: support.Millis(numbers[2]) + time.Nanosecond,
	})
	if err != nil {
		log.Fatal(err)
	}
}

func produce(client *tidewater.Client, queue string, count int, pause time.Duration) {
	var results sync.WaitGroup
	for i := 0; i < count; i++ {
		job := tidewater.NewJob{Queue: queue, Type: "t", Payload: []byte{255, byte(i)}}
		if i == 1 {
			job.Type = ""
		}
		results.Add(1)
		go func(i int, pending *tidewater.Pending) {
			defer results.Done()
			if receipt, err := pending.Wait(); err != nil {
				kind, details := support.Failure(err)
				fmt.Println(kind, details.Code, i)
			} else {
				fmt.Println("saved", receipt.ID, i)
			}
		}(i, client.Submit(context.Background(), job))
		if i%20 == 19 {
			time.Sleep(pause)
		}
	}
	results.Wait()
}

func handle(ctx context.Context, job *tidewater.Job) error {
	fmt.Println("start", job.ID, job.Attempt)
	switch verb, millis, _ := strings.Cut(string(job.Payload), " "); verb {
	case "sleep":
		select {
		case <-time.After(support.Millis(millis)):
		case <-ctx.Done():
			return ctx.Err()
		}
	case "watch":
		<-ctx.Done()
		fmt.Println("gave-up", job.ID)
	case "blind":
		time.Sleep(support.Millis(millis))
	case "order":
		fmt.Println("order", job.OrderKey, job.Sequence)
	case "crash":
		return syscall.Kill(os.Getpid(), syscall.SIGKILL)
	case "permanent":
		return tidewater.Permanent(errors.New("no such user"))
	case "throw":
		if job.Attempt == 1 {
			return errors.New("boom")
		}
	case "snooze":
		return tidewater.Snooze(support.Millis(millis))
	default:
		fmt.Printf("bytes %s %x\n", job.ID, job.Payload)
	}
	return nil
}
