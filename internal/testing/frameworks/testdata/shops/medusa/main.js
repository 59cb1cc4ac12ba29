// Migrates an unmodified Medusa with its own command, and prints the results of shop.js.
const { execFileSync } = require('node:child_process');
const { readFileSync } = require('node:fs');

// In development, Medusa needs a TypeScript compiler.
const env = { ...process.env, NODE_ENV: 'production' };
for (const command of [['db:migrate'], ['exec', './shop.js']]) {
  execFileSync(process.execPath, ['node_modules/.bin/medusa', ...command], { stdio: ['ignore', process.stderr, process.stderr], env });
}
process.stdout.write(readFileSync('results.txt'));
