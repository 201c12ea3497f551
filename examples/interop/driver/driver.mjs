// The application around @chainsafe/discv5. Usage: driver.mjs SECRET RECORD BOOTNODE..., all in hex.
// It reads "NUMBER COMMAND WORD...", and answers "NUMBER ok RECORD..." or "NUMBER failed". It retries and repairs nothing.
import { createInterface } from 'node:readline';
import { ENR, SignableENR } from '@chainsafe/enr';
import { privateKeyFromRaw } from '@libp2p/crypto/keys';

const { Discv5 } = await import(process.env.LIBRARY);

const bytes = hex => new Uint8Array(Buffer.from(hex, 'hex'));
const decode = hex => ENR.decode(bytes(hex));
const encode = record => Buffer.from(record.encode()).toString('hex');

const [secret, own, ...bootnodes] = process.argv.slice(2);
const enr = SignableENR.decode(bytes(own), bytes(secret));
const service = Discv5.create({
  enr,
  privateKey: privateKeyFromRaw(bytes(secret)),
  bindAddrs: { ip4: enr.getLocationMultiaddr('udp4') },
  // The adapter keeps the record.
  config: { enrUpdate: false },
});
service.on('talkReqReceived', (address, _, request) => service.sendTalkResp(address, request.id, new Uint8Array()));
await service.start();

const commands = {
  ping: async to => void await service.sendPing(decode(to)),
  talk: async to => void await service.sendTalkReq(decode(to), new Uint8Array(), 'unknown'),
  find: (to, ...distances) => service.sendFindNode(decode(to), distances.map(Number)),
  lookup: target => service.findNode(target),
  learn: (...records) => records.map(decode).forEach(record => service.addEnr(record)),
  update(next) {
    const { kvs, seq } = decode(next);
    kvs.forEach((value, key) => key == 'secp256k1' || enr.set(key, value));
    enr.seq = seq;
  },
};
commands.learn(...bootnodes);

createInterface({ input: process.stdin }).on('line', async line => {
  const [number, name, ...words] = line.trim().split(' ');
  try {
    console.log(number, 'ok', ...(await commands[name](...words) ?? []).map(encode));
  } catch {
    console.log(number, 'failed');
  }
});
