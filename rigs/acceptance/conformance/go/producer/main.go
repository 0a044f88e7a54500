// The Go client's part in HttpProducersTest, which describes the commands.
package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"os"
	"strings"
	"sync"

	"conformance/support"
	"tidewater"
)

func main() {
	servers, queue, timeout, mode := os.Args[1], os.Args[2], support.Millis(os.Args[3]), os.Args[4]
	config := tidewater.Config{Servers: strings.Split(servers, ","), Token: "secret", Timeout: timeout}
	if mode == "tls" {
		config.TLS = &tls.Config{}
	}
	client, err := tidewater.New(config)
	if err != nil {
		kind, details := support.Failure(err)
		fmt.Println("result", kind, details.Code)
		return
	}
	// Results are printed in the order of the lines.
	pendings := make(chan *tidewater.Pending, 1000)
	var printing sync.WaitGroup
	printing.Add(1)
	go func() {
		defer printing.Done()
		for pending := range pendings {
			printResult(pending, mode == "explain")
		}
	}()
	lines := bufio.NewScanner(os.Stdin)
	lines.Buffer(nil, 32<<20)
	for lines.Scan() {
		words := strings.Split(lines.Text(), " ")
		job := tidewater.NewJob{Queue: queue, Type: "t", ID: strings.TrimPrefix(words[0], "-"), Payload: []byte(words[1]), RunAgain: len(words) > 2}
		pendings <- client.Submit(context.Background(), job)
	}
	close(pendings)
	printing.Wait()
}

func printResult(pending *tidewater.Pending, explains bool) {
	receipt, err := pending.Wait()
	if err == nil {
		fmt.Println("result", support.Status(receipt), receipt.ID)
	} else if kind, details := support.Failure(err); explains {
		fmt.Println("result", kind, details.Message)
	} else {
		fmt.Println("result", kind, details.JobID)
	}
}
