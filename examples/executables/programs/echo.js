// As echo.go. Usage: node echo.js IP PORT
const randomBytes = require('util').promisify(require('crypto').randomBytes);
const socket = require('dgram').createSocket('udp4');
const [ip, port] = process.argv.slice(2);
const slots = [];
let parts = 0;

socket.on('message', (bytes, from) => {
  if (bytes[0]) return slots[bytes[1]]?.();
  for (let part = 1; part <= 4; part++) {
    socket.send(Buffer.concat([Buffer.of(part), bytes.subarray(1)], 1100), from.port, from.address);
  }
});

async function ask(slot, peer, count) {
  while (count--) {
    // This runs on libuv's pool of threads.
    const request = Buffer.concat([Buffer.of(0, slot), await randomBytes(8)], 100);
    await new Promise(done => {
      let got = 0;
      const timer = setTimeout(done, 500);
      slots[slot] = () => ++parts && ++got == 4 && done(clearTimeout(timer));
      socket.send(request, +port, peer);
    });
  }
}

socket.bind(+port, ip, () => console.log('ready'));
require('readline').createInterface({ input: process.stdin }).on('line', async line => {
  const [, peer, count] = line.split(' ');
  await Promise.all([0, 1, 2, 3].map(slot => ask(slot, peer, +count)));
  console.log('done', parts, new Date(), Math.random());
});
