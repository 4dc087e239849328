// Counts the words of a table, and prints the commonest.
const { readFileSync } = require("node:fs");

/** @type {Map<string, number>} */
const counts = new Map();
for (const word of readFileSync(process.argv[2], "latin1").slice(0, 12e6).split(/[ ,\n]/)) {
  counts.set(word, (counts.get(word) ?? 0) + 1);
}
console.log(counts.size, [...counts].filter(([, count]) => count > 2000).join());
