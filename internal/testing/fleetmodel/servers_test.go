package fleetmodel

import (
	"context"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/rangemap"
	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/api/replicationpb"
	"ordex.invalid/ordex.git/internal/base/transport"
)

const (
	zoneCount        = 3
	replicasPerStore = 12
	indexID          = 1
	// rowBytes gives a gateway the measured 20 MB/s of replies.
	rowBytes = 64
)

func makeKey(buffer []byte, groupIndex int) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(buffer, indexID), uint64(groupIndex))
}

// buildView places the groups as meta does: the copysets of every four stores of each zone are part of a Latin square.
func buildView(stores []*store, copysetsPerStore int) (feed.View, error) {
	update := &metapb.Update{Complete: true}
	for index, current := range stores {
		update.Stores = append(update.Stores, &metapb.Store{Id: uint32(index + 1), Address: current.address, Zone: fmt.Sprint(index % zoneCount), Live: true})
	}
	var edits []rangemap.Edit
	for groupIndex := range len(stores) / zoneCount * replicasPerStore {
		row, layer := groupIndex/replicasPerStore, groupIndex%copysetsPerStore
		record := &replicationpb.GroupRecord{Id: uint32(groupIndex + 1)}
		for zone, offset := range [][zoneCount]int{{0, 0, 0}, {0, 1, 2}, {0, 2, 3}, {0, 3, 1}}[layer] {
			record.StoreIds = append(record.StoreIds, uint32((row^offset)*zoneCount+zone+1))
		}
		update.Groups = append(update.Groups, record)
		edits = append(edits, rangemap.Edit{Start: makeKey(nil, groupIndex), GroupID: record.Id})
	}
	edits[0].Start = rangemap.GetIndexStart(indexID)
	update.RangeEdits = rangemap.AppendEdits(nil, edits)
	view := feed.NewView()
	view.Timestamp = 1
	err := view.Apply(update)
	return view, err
}

// serveMeta answers a gateway's calls with a view that never changes.
func (f *fleet) serveMeta(node *transport.Node, view *feed.View) {
	handle := func(method transport.Method, getReply func(request []byte) (proto.Message, error)) {
		node.HandleCall(method, func(_ context.Context, request []byte) ([]byte, error) {
			return metapb.EncodeReply(getReply(request)), nil
		})
	}
	handle(metapb.MethodAwaitLeadership, func([]byte) (proto.Message, error) { return &metapb.LeaderReply{Term: 1}, nil })
	handle(metapb.MethodPin, func([]byte) (proto.Message, error) { return &metapb.Empty{}, nil })
	counters := map[string]uint64{}
	handle(metapb.MethodReserveCounter, func(encoded []byte) (proto.Message, error) {
		request := &metapb.CounterRequest{}
		err := proto.Unmarshal(encoded, request)
		f.mutex.Lock()
		defer f.mutex.Unlock()
		counters[request.Name]++
		return &metapb.CounterReply{First: counters[request.Name]}, err
	})
	node.HandleCall(metapb.MethodSnapshot, func(_ context.Context, encoded []byte) ([]byte, error) {
		request, err := feed.DecodeRequest(encoded)
		reply, isCovered := feed.NewLog(1).AppendReply(feed.Claim{}.AppendTo([]byte{metapb.ReplyOK}), request.Since, view, 0)
		if isCovered {
			return reply, err
		}
		return feed.AppendCompleteReply(reply, view, 0)
	})
}

// store answers every key with the same row.
type store struct {
	*host
	keyCost      time.Duration
	keyCount     int
	serviceTimes *hdrhistogram.Histogram
}

// readHandler serves one connection of a store.
type readHandler struct {
	*store
	conn  *transport.Conn
	reply []byte
}

func (h *readHandler) HandleMessage(request []byte) error {
	var reader readwire.RequestReader
	var header readwire.Header
	if err := reader.Reset(request, &header); err != nil {
		return err
	}
	var row [rowBytes]byte
	keyCount := 0
	h.reply = readwire.AppendReplyHeader(h.reply[:0], header.ID)
	for item := (readwire.Item{}); reader.Next(&item); keyCount++ {
		h.reply = readwire.AppendComplete(h.reply, row[:])
	}
	h.mutex.Lock()
	serviceTime := h.addWork(time.Duration(keyCount)*h.keyCost) - h.now + h.deviceDelay
	h.keyCount += keyCount
	recordDuration(h.serviceTimes, serviceTime)
	h.mutex.Unlock()
	readwire.SetServiceTime(h.reply, serviceTime)
	return h.conn.Append(readwire.MethodReply, h.reply)
}

func (*readHandler) EndBurst() {}
func (*readHandler) Close()    {}

// cancelHandler ignores cancellations, since the work of their requests is already queued.
type cancelHandler struct{ *readHandler }

func (cancelHandler) HandleMessage([]byte) error { return nil }
