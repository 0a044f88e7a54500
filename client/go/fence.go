package tidewater

import (
	"net/http"
	"strconv"
	"strings"
	"time"
)

// A fence writes the headers by which shards know a job that they have seen before. See docs/reference/http.md.
type fence struct {
	sender     string
	lastSerial int64
	// inDoubt says whether any try has had no definite answer.
	inDoubt bool
	// The node's clock showed nodeMillis at learnedAt.
	nodeMillis int64
	learnedAt  time.Time
}

func newFence() *fence {
	now := time.Now()
	return &fence{sender: randomHex(8), nodeMillis: now.UnixMilli(), learnedAt: now}
}

func (f *fence) nextSerial() int64 {
	f.lastSerial++
	return f.lastSerial
}

// header takes ascending serials, below which none will be sent again. Any of the first resent may have been saved.
func (f *fence) header(serials []int64, resent int, now time.Time) http.Header {
	steps := make([]string, len(serials))
	var previous int64
	for i, serial := range serials {
		steps[i], previous = strconv.FormatInt(serial-previous, 10), serial
	}
	for len(steps) > 1 && steps[len(steps)-1] == "1" {
		steps = steps[:len(steps)-1]
	}
	header := http.Header{
		"Tidewater-Sender":  {f.sender},
		"Tidewater-Serials": {strings.Join(steps, ",")},
		"Tidewater-Time":    {strconv.FormatInt(f.nodeMillis+now.Sub(f.learnedAt).Milliseconds(), 10)},
	}
	if f.inDoubt {
		header.Set("Tidewater-Resent", strconv.Itoa(resent))
	}
	return header
}

// learnTime goes by the node's clock from now on.
func (f *fence) learnTime(reply http.Header) {
	if millis, err := strconv.ParseInt(reply.Get("Tidewater-Time"), 10, 64); err == nil {
		f.nodeMillis, f.learnedAt = millis, time.Now()
	}
}
