package simulation

import (
	"math/rand/v2"
	"time"

	"github.com/jackc/pgerrcode"
)

const roomCount, seatCount, roomCapacity = 2, 6, 2

// The workload books seats while a room has fewer than roomCapacity bookings, which only holds without write skew.
func init() {
	workloads["serializable"] = func(*rand.Rand) workload {
		return workload{
			setup:             []string{"CREATE TABLE bookings (room bigint, seat bigint, PRIMARY KEY (room, seat))"},
			tables:            []string{"bookings"},
			actions:           []func(*client){bookSeat, bookSeat, bookSeat, bookSeat},
			expectedSQLStates: []string{pgerrcode.UniqueViolation},
		}
	}
}

func bookSeat(c *client) {
	room, bookedCount := c.random.IntN(roomCount), 0
	c.begin("SERIALIZABLE")
	switch c.random.IntN(4) {
	case 0, 1:
		bookedCount = c.queryRow("SELECT count(*) FROM bookings WHERE "+draw(c.random, "room = $1", "room + 0 = $1"), room)[0]
	case 2:
		for seat := range seatCount {
			bookedCount += len(c.query("SELECT seat FROM bookings WHERE room = $1 AND seat = $2", room, seat))
		}
	default:
		c.query("SAVEPOINT probe")
		for seat := range seatCount {
			if c.failsWith(pgerrcode.UniqueViolation, "INSERT INTO bookings VALUES ($1, $2)", room, seat) {
				bookedCount++
			}
			c.query("ROLLBACK TO probe")
		}
	}
	c.check(bookedCount <= roomCapacity, constraints, "room %d has %d bookings, expected at most %d", room, bookedCount, roomCapacity)
	time.Sleep(drawDuration(c.random, 100*time.Millisecond))
	if bookedCount < roomCapacity {
		c.query("INSERT INTO bookings VALUES ($1, $2) ON CONFLICT DO NOTHING", room, c.random.IntN(seatCount))
	} else {
		c.query("DELETE FROM bookings WHERE room = $1 AND seat <= $2", room, c.random.IntN(seatCount))
	}
	c.query("COMMIT")
}
