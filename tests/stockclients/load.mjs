// Usage: load.mjs LIBRARY ADDRESS KEY WORKER_COUNT
// Each worker adds to its own counter and reads a row, through one client with default options, until standard input
// ends. Each addition prints "ok", and each failure "error: " and the error.
import { randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import Redis from "ioredis";
import { createClient } from "redis";

const [library, address, key, workerCount] = process.argv.slice(2);
const { QUORATE_USER: user, QUORATE_PASSWORD: password, QUORATE_CA: authorityPath } = process.env;
const tls = authorityPath ? { ca: readFileSync(authorityPath) } : undefined;
const url = user ? `redis://${user}:${password}@${address}` : `redis://${address}`;
const ignoreError = () => {};

async function connectClient() {
  if (library === "ioredis") {
    const client = new Redis(url, { tls }).on("error", ignoreError);
    return (...command) => client.call(...command);
  }
  const client = await createClient(tls ? { url: url.replace("redis", "rediss"), socket: { tls: true, ...tls } } : { url }).on("error", ignoreError).connect();
  return (...command) => client.sendCommand(command);
}

const sendCommand = await connectClient();
const pause = () => new Promise((resolve) => setTimeout(resolve, 10));
let isStopped = false;
process.stdin.on("end", () => (isStopped = true)).resume();

async function runWorker(index) {
  while (!isStopped) {
    try {
      await sendCommand("ADD", "sailings", `${key}/${index}`, "1", "ID", randomUUID());
      console.log("ok");
      await sendCommand("GET", "sailings", `${key}/${index}`);
    } catch (error) {
      console.log(`error: ${error.message}`);
    }
    await pause();
  }
}

await Promise.all(Array.from({ length: Number(workerCount) }, (_, index) => runWorker(index)));
process.stdout.write("", () => process.exit(0));
