package tidewater

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strings"
	"sync/atomic"
	"time"
)

const (
	// A node answers everything but a poll within 15 s, and a poll's wait is as long.
	replyTimeMax = 30 * time.Second
	probeTimeMax = time.Second

	// A node that has been silent for so long is probed.
	silenceMax     = time.Second
	pollSilenceMax = 5 * time.Second

	// How long the search for another node may hold up the next poll.
	moveTimeMax = 250 * time.Millisecond

	endReplyTimeMax = 2 * time.Second
	endPauseMax     = 250 * time.Millisecond
)

// nodes sends each request to one node, and turns to the next node when that one fails.
type nodes struct {
	urls  []string
	token string
	http  *http.Client
	turn  atomic.Int64
}

type reply struct {
	Results []result   `json:"results"`
	Jobs    []delivery `json:"jobs"`
	Error   struct {
		Code    string `json:"code"`
		Message string `json:"message"`
	} `json:"error"`

	status int
	header http.Header
}

// A result is a node's word on one item of a batch.
type result struct {
	ID      string `json:"id"`
	Status  string `json:"status"`
	Batch   string `json:"batch"`
	Code    string `json:"code"`
	Message string `json:"message"`
}

func (r result) err() *Error {
	switch r.Status {
	case "saved", "duplicate", "ok", "stale":
		return nil
	case "invalid", "quota_exhausted":
		return &Error{Code: orDefault(r.Code, r.Status), Message: orDefault(r.Message, r.Status)}
	default:
		return unknown(orDefault(r.Message, "the node does not know the result"))
	}
}

func newNodes(config Config) (*nodes, *Error) {
	if len(config.Servers) == 0 {
		return nil, invalid("Servers must name a node")
	}
	if strings.IndexFunc(config.Token, func(r rune) bool { return r < ' ' || r > '~' }) >= 0 {
		return nil, invalid("Token must be printable ASCII")
	}
	var dialTLS func(context.Context, string, string) (net.Conn, error)
	if config.CAFile != "" {
		file, err := newAuthorityFile(config.CAFile, config.TLS)
		if err != nil {
			return nil, err
		}
		dialTLS = file.dial
	}
	n := &nodes{token: config.Token, http: &http.Client{
		Transport: &http.Transport{
			DialTLSContext:      dialTLS,
			TLSClientConfig:     config.TLS.Clone(),
			TLSHandshakeTimeout: replyTimeMax,
			// This turns HTTP/2 off, under which a probe would share the connection that it doubts.
			TLSNextProto:        map[string]func(string, *tls.Conn) http.RoundTripper{},
			MaxIdleConnsPerHost: 16,
			// A node closes an idle connection after five minutes.
			IdleConnTimeout: time.Minute,
		},
		// Only a proxy redirects, and its target might be in clear.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
	for _, server := range config.Servers {
		url, err := urlOf(strings.TrimSpace(server), config.TLS != nil || config.CAFile != "")
		if err != nil {
			return nil, err
		}
		n.urls = append(n.urls, url)
	}
	n.turn.Store(int64(randomBelow(len(n.urls))))
	return n, nil
}

func urlOf(server string, secure bool) (string, *Error) {
	scheme := "http"
	if secure {
		scheme = "https"
	}
	if !strings.Contains(server, "://") {
		server = scheme + "://" + server
	}
	parsed, err := url.Parse(server)
	switch {
	case err != nil || parsed.Host == "" || strings.ContainsAny(server, ",?#"):
		return "", invalid("each of Servers must be one address, got %q", server)
	case parsed.Scheme != "https" && parsed.Scheme != scheme:
		return "", invalid("%s must be reached by %s", parsed.Host, scheme)
	}
	return strings.TrimSuffix(server, "/"), nil
}

// postBatch makes one try, and gives a result for each item or else an error.
// The reply's header is there in either case, if one came.
func (n *nodes) postBatch(ctx context.Context, field string, items [][]byte, header http.Header) (reply, *Error) {
	body := append([]byte(`{"`+field+`":[`), bytes.Join(items, []byte(","))...)
	body = append(body, "]}"...)
	return n.try(ctx, n.turn.Load(), "/v1/"+field, body, header, silenceMax, func(r reply) bool {
		return len(r.Results) == len(items)
	})
}

// poll makes one try. Once stop ends it asks the node to reply now,
// since hanging up could lose jobs that are already on their way.
func (n *nodes) poll(stop context.Context, body []byte, header http.Header) (reply, *Error) {
	turn := n.turn.Load()
	name := randomHex(16)
	header.Set("Tidewater-Poll", name)
	open, replied := context.WithCancel(context.Background())
	defer replied()
	go func() {
		select {
		case <-stop.Done():
			n.endWait(open, turn, name)
		case <-open.Done():
		}
	}()
	answer, err := n.try(open, turn, "/v1/leases", body, header, pollSilenceMax, func(r reply) bool { return r.Jobs != nil })
	if answer.header.Get("Tidewater-Partial") != "" {
		moving, moved := context.WithCancel(stop)
		go func() {
			defer moved()
			n.moveOn(stop, turn)
		}()
		sleep(moving, moveTimeMax)
	}
	return answer, err
}

// endWait asks again and again, as its request may overtake the poll, or be given to another node.
func (n *nodes) endWait(open context.Context, turn int64, name string) {
	for tries := 1; ; tries++ {
		// The poll's reply may come first, and must not cut this request off.
		ctx, cancel := context.WithTimeout(context.Background(), endReplyTimeMax)
		_, _ = n.exchange(ctx, turn, http.MethodPost, "/v1/leases/end", nil, http.Header{"Tidewater-Poll": {name}})
		cancel()
		if !sleep(open, least(pause(tries), endPauseMax)) {
			return
		}
	}
}

// moveOn leaves a node that works only for one that answers.
func (n *nodes) moveOn(ctx context.Context, turn int64) {
	for next := turn + 1; next < turn+int64(len(n.urls)) && n.turn.Load() == turn; next++ {
		if n.answersProbe(ctx, next) {
			n.turn.CompareAndSwap(turn, next)
		}
	}
}

func (n *nodes) try(ctx context.Context, turn int64, path string, body []byte, header http.Header, silence time.Duration, isAnswer func(reply) bool) (reply, *Error) {
	ctx, giveUp := context.WithTimeout(ctx, replyTimeMax)
	defer giveUp()
	// A busy node still answers a probe, and a resend would only add to its load.
	probing := time.AfterFunc(silence, func() {
		for n.answersProbe(ctx, turn) && sleep(ctx, silence) {
		}
		giveUp()
	})
	defer probing.Stop()

	var connected atomic.Bool
	trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { connected.Store(true) }}
	answer, cause := n.exchange(httptrace.WithClientTrace(ctx, trace), turn, http.MethodPost, path, body, header)
	var err *Error
	switch {
	case cause != nil:
		// What broke this connection may have broken the idle ones unseen, and each would cost a try.
		n.http.CloseIdleConnections()
		err = &Error{Code: codeUnavailable, Message: cause.Error(), mayBeDone: connected.Load()}
		if ctx.Err() != nil {
			err.Message = "no answer from " + n.urlAt(turn)
		}
	case !isAnswer(answer):
		err = answer.refusal()
	}
	if answer.status == http.StatusServiceUnavailable || err != nil && err.mayPass() {
		n.turn.CompareAndSwap(turn, turn+1)
	}
	return answer, err
}

func (r reply) refusal() *Error {
	switch {
	case r.status == http.StatusRequestEntityTooLarge:
		return &Error{Code: codeTooLarge, Message: "the request was refused with status 413"}
	case r.Error.Code == "":
		return unknown(fmt.Sprintf("a reply with status %d is not a node's", r.status))
	case r.status == http.StatusRequestTimeout || r.status >= 500:
		return unknown(r.Error.Message)
	default:
		return &Error{Code: r.Error.Code, Message: r.Error.Message}
	}
}

func (n *nodes) answersProbe(ctx context.Context, turn int64) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeMax)
	defer cancel()
	_, err := n.exchange(ctx, turn, http.MethodGet, "/healthz", nil, http.Header{})
	return err == nil
}

// exchange leaves the reply's fields empty if its body is not a node's.
func (n *nodes) exchange(ctx context.Context, turn int64, method, path string, body []byte, header http.Header) (reply, error) {
	request, err := http.NewRequestWithContext(ctx, method, n.urlAt(turn)+path, bytes.NewReader(body))
	if err != nil {
		return reply{}, err
	}
	request.Header = header
	if n.token != "" {
		header.Set("Authorization", "Bearer "+n.token)
	}
	response, err := n.http.Do(request)
	if err != nil {
		return reply{}, err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		return reply{}, err
	}
	var answer reply
	if json.Unmarshal(text, &answer) != nil {
		answer = reply{}
	}
	answer.status, answer.header = response.StatusCode, response.Header
	return answer, nil
}

func (n *nodes) urlAt(turn int64) string { return n.urls[turn%int64(len(n.urls))] }
