import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import test from "node:test";
import Redis from "ioredis";
import { createClient } from "redis";

const { QUORATE_ADDRESS: address, QUORATE_USER: user, QUORATE_PASSWORD: password } = process.env;
const url = user ? `redis://${user}:${password}@${address}` : `redis://${address}`;

// ioredis returns a map as a flat array.
const getField = (reply, name) => (Array.isArray(reply) ? reply[reply.indexOf(name) + 1] : reply[name]);

async function checkCommands(runCommand) {
  const key = randomUUID();
  const [receipt, row] = await Promise.all([runCommand("PUT", "bookings", key, "held"), runCommand("GET", "bookings", key)]);
  assert.equal(getField(row, "value"), "held");
  assert.equal(getField(row, "version"), getField(receipt, "position"));
  await assert.rejects(runCommand("PUT", "bookings", key, "other", "IFABSENT", "ID", key), /CONFLICT/);
  assert.equal(await runCommand("GET", "sailings", key), null);
}

async function checkTransactionRunsNothing(runTransaction, runCommand) {
  const key = randomUUID();
  await assert.rejects(runTransaction("PUT", "bookings", key, "v".repeat(300_000)), /use TXN/);
  assert.equal(await runCommand("GET", "bookings", key), null);
}

test("ioredis", async (context) => {
  const client = new Redis(url);
  context.after(() => client.disconnect());
  const runCommand = (...command) => client.call(...command);
  await checkCommands(runCommand);
  await checkTransactionRunsNothing((...command) => client.multi().call(...command).exec(), runCommand);
});

test("node-redis", async (context) => {
  const client = await createClient({ url }).connect();
  context.after(() => client.destroy());
  const runCommand = (...command) => client.sendCommand(command);
  await checkCommands(runCommand);
  await checkTransactionRunsNothing((...command) => client.multi().addCommand(command).exec(), runCommand);
});
