package tidewater

// These tests cover what is Go's own, against a made-up node. rigs/acceptance holds the client to the rules of all clients.

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

func clientOf(t *testing.T, node http.HandlerFunc) *Client {
	server := httptest.NewServer(node)
	t.Cleanup(server.Close)
	client, err := New(Config{Servers: []string{server.URL}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(client.Close)
	return client
}

func results(count int, status string) string {
	return `{"results":[` + strings.TrimSuffix(strings.Repeat(`{"status":"`+status+`"},`, count), ",") + `]}`
}

func TestAWrongConfigIsRefused(t *testing.T) {
	for _, config := range []Config{
		{},
		{Servers: []string{""}},
		{Servers: []string{"a:1,b:2"}},
		{Servers: []string{"ftp://a"}},
		{Servers: []string{"http://a"}, TLS: &tls.Config{}},
		{Servers: []string{"a"}, Token: "line\nbreak"},
		{Servers: []string{"a"}, Timeout: -1},
	} {
		if _, err := New(config); !errors.Is(err, ErrNotDone) {
			t.Errorf("%+v gave %v", config, err)
		}
	}
}

func TestAJobThatJSONOrANodeCannotCarryIsRefusedUnsent(t *testing.T) {
	client := clientOf(t, func(http.ResponseWriter, *http.Request) { t.Error("a request came") })
	for i, job := range []NewJob{
		{Type: "t", ID: "\xff"},
		{Type: "t", Headers: map[string]string{"name": "\xff"}},
		{Type: "t", Payload: make([]byte, 17<<20)},
	} {
		if _, err := client.Enqueue(context.Background(), job); !errors.Is(err, ErrNotDone) {
			t.Errorf("job %d gave %v", i, err)
		}
	}
}

func TestACancelledEnqueueIsUnknownAndGoesOutNoMore(t *testing.T) {
	bodies, answer := make(chan string, 10), make(chan struct{})
	client := clientOf(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			body, _ := io.ReadAll(r.Body)
			bodies <- string(body)
			<-answer
			fmt.Fprint(w, results(1, "saved"))
		}
	})
	ctx, cancel := context.WithCancel(context.Background())
	sent := client.Submit(ctx, NewJob{Type: "t", ID: "sent"})
	<-bodies
	waiting := client.Submit(ctx, NewJob{Type: "t", ID: "waiting"})
	cancel()

	var details *Error
	if _, err := sent.Wait(); !errors.Is(err, ErrUnknown) || !errors.Is(err, context.Canceled) || !errors.As(err, &details) || details.JobID != "sent" {
		t.Errorf("the job that had left gave %v", err)
	}
	if _, err := waiting.Wait(); !errors.Is(err, ErrUnknown) {
		t.Errorf("the job that waited gave %v", err)
	}
	close(answer)
	client.Close()
	for len(bodies) > 0 {
		if body := <-bodies; strings.Contains(body, "waiting") {
			t.Errorf("it left after all: %s", body)
		}
	}
}

func TestCloseWaitsForEverySubmittedJob(t *testing.T) {
	saved := make(chan struct{}, 3*batchItemsMax)
	client := clientOf(t, func(w http.ResponseWriter, r *http.Request) {
		var request struct{ Jobs []any }
		_ = json.NewDecoder(r.Body).Decode(&request)
		for range request.Jobs {
			saved <- struct{}{}
		}
		fmt.Fprint(w, results(len(request.Jobs), "saved"))
	})
	for i := 0; i < cap(saved); i++ {
		client.Submit(context.Background(), NewJob{Type: "t"})
	}
	client.Close()
	if len(saved) != cap(saved) {
		t.Errorf("%d of %d were saved", len(saved), cap(saved))
	}
}

func TestTimesAreRoundedUp(t *testing.T) {
	encoded, _ := NewJob{Delay: time.Nanosecond, ExpiresIn: time.Second, DueAt: time.UnixMicro(1_800_000_000_000_001)}.encode()
	if want := `"delay_ms":1,"due_at_ms":1800000000001,"expires_in_ms":1000`; !strings.Contains(string(encoded), want) {
		t.Errorf("%s lacks %s", encoded, want)
	}
}

func TestAnAddressKeepsItsPathAndNoRedirectIsFollowed(t *testing.T) {
	paths := make(chan string, 10)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPost {
			return
		}
		if paths <- r.URL.Path; len(paths) == 1 {
			http.Redirect(w, r, "/elsewhere", http.StatusTemporaryRedirect)
		} else {
			fmt.Fprint(w, results(1, "saved"))
		}
	}))
	defer server.Close()
	client, _ := New(Config{Servers: []string{server.URL + "/queue/"}})
	defer client.Close()
	if _, err := client.Enqueue(context.Background(), NewJob{Type: "t"}); err != nil {
		t.Fatal(err)
	}
	if got := <-paths + " " + <-paths; got != "/queue/v1/jobs /queue/v1/jobs" {
		t.Errorf("the requests went to %s", got)
	}
}
