package hostile

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
)

// Handler takes orders from other processes. Anybody who can reach it may give them.
func (s *Server) Handler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("POST /start", func(w http.ResponseWriter, r *http.Request) {
		var (
			order  Order
			report Report
		)
		err := json.NewDecoder(io.LimitReader(r.Body, 1<<20)).Decode(&order)
		if err == nil {
			report, err = s.Start(r.Context(), order)
		}
		switch {
		case errors.Is(err, ErrNothing):
			w.WriteHeader(http.StatusConflict)
		case err != nil:
			http.Error(w, err.Error(), http.StatusBadRequest)
		default:
			json.NewEncoder(w).Encode(report)
		}
	})
	mux.HandleFunc("POST /reports", func(w http.ResponseWriter, _ *http.Request) { json.NewEncoder(w).Encode(s.Reports()) })
	mux.HandleFunc("POST /stop", func(http.ResponseWriter, *http.Request) { s.Stop() })
	return mux
}

// A Remote is the host:port of a Server's Handler, or empty if there is none.
// Its methods are those of the Server.
type Remote string

func (r Remote) Start(ctx context.Context, o Order) (report Report, err error) {
	err = r.call(ctx, "start", o, &report)
	return report, err
}

func (r Remote) Reports(ctx context.Context) (reports []Report, err error) {
	err = r.call(ctx, "reports", nil, &reports)
	return reports, err
}

func (r Remote) Stop(ctx context.Context) error { return r.call(ctx, "stop", nil, nil) }

func (r Remote) call(ctx context.Context, name string, request, result any) error {
	if r == "" {
		return errors.New("the cluster was not started with --hostile")
	}
	body, err := json.Marshal(request)
	if err != nil {
		return err
	}
	post, err := http.NewRequestWithContext(ctx, http.MethodPost, fmt.Sprintf("http://%s/%s", r, name), bytes.NewReader(body))
	if err != nil {
		return err
	}
	post.Close = true
	response, err := http.DefaultClient.Do(post)
	if err != nil {
		return fmt.Errorf("the hostile servers did not take the order: %w", err)
	}
	defer response.Body.Close()
	switch body, err = io.ReadAll(response.Body); {
	case response.StatusCode == http.StatusConflict:
		return ErrNothing
	case response.StatusCode != http.StatusOK:
		return errors.New(strings.TrimSpace(string(body)))
	case err != nil || result == nil:
		return err
	}
	return json.Unmarshal(body, result)
}
