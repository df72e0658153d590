// Sells the deck space of one sailing to concurrent customers without overselling it, with stock ioredis.
//
//   go run ./cmd/quorate dev                            (in the repository's root)
//   npm ci && npm start [-- HOST:PORT]                  (in this directory)

import { randomUUID } from "node:crypto";
import { Redis } from "ioredis";

const CAPACITY = 3;
const CUSTOMER_COUNT = 5;

interface Receipt {
  position: string;
  rule: string;
  degraded: 0 | 1;
  reason: "none" | "timeout" | "monitor" | "operator";
  confirmed_by: string;
  at_risk: 0 | 1;
  leader: string;
  results: number[];
  replayed: 0 | 1;
}

const database = new Redis(`redis://${process.argv[2] ?? "127.0.0.1:7400"}`, { lazyConnect: true });

/** Runs a command whose reply is a map, which ioredis returns as a flat array of names and values. */
async function runCommand<Reply>(name: string, ...commandArguments: (string | number)[]): Promise<Reply> {
  const fields = (await database.call(name, ...commandArguments)) as unknown[];
  return Object.fromEntries(fields.flatMap((field, index) => (index % 2 === 0 ? [[field, fields[index + 1]]] : [])));
}

async function createBooking(sailing: string, booking: string): Promise<void> {
  const putBooking = ["PUT", "bookings", booking, JSON.stringify({ cargo: "trailer" }), "IFABSENT"];
  const takeCapacity = ["ADD", "sailings", sailing, -1, "MIN", 0];
  // ioredis resends after a reconnect, and the resend gets the first outcome. A later call has a new ID, so
  // it can succeed once capacity has returned; IFABSENT keeps it from booking twice.
  const { position } = await runCommand<{ position: string }>("POSITION");
  const options = ["SCOPE", "strict", "ID", randomUUID(), "SINCE", position];
  try {
    const receipt = await runCommand<Receipt>("TXN", ...options, ...putBooking, ...takeCapacity);
    console.log(`${booking}: booked at ${receipt.position} under ${receipt.rule}, capacity now ${receipt.results[0]}`);
  } catch (error) {
    const message = error instanceof Error ? error.message : "";
    const reason = /^CONFLICT operation=\d+ reason=(\w+)/.exec(message)?.[1];
    if (reason === "exists") {
      console.log(`${booking}: already booked`);
    } else if (reason === "below_min") {
      console.log(`${booking}: sold out`);
    } else if (/^(REFUSED|ABORTED) /.test(message)) {
      // These errors are final for the ID, so no attempt of this call takes effect.
      throw new Error(`${booking} is not booked; repeat the call to retry with a new ID`, { cause: error });
    } else {
      // Any other error speaks only for the last attempt, and ioredis may have made an earlier one.
      throw new Error(`${booking} may be booked; repeat the call to find out`, { cause: error });
    }
  }
}

try {
  await database.connect();
  const sailing = `sailing-${randomUUID().slice(0, 8)}`;
  await runCommand<Receipt>("PUT", "sailings", sailing, CAPACITY, "ID", randomUUID());
  await Promise.all(Array.from({ length: CUSTOMER_COUNT }, (_, customer) => createBooking(sailing, `${sailing}/${customer}`)));

  const remaining = await runCommand<{ value: string }>("GET", "sailings", sailing);
  // "0" is the byte after "/", so the range holds the keys with this sailing's prefix.
  const bookings = await runCommand<{ rows: string[][] }>("RANGE", "bookings", `${sailing}/`, `${sailing}0`);
  console.log(`${bookings.rows.length} bookings, remaining capacity ${remaining.value}`);
} finally {
  database.disconnect();
}
