// The Node.js client's part in HttpWorkerCloseTest.
import { Tidewater } from '@tidewater/client';

const client = new Tidewater(process.argv[2]);
const idle = client.work(() => {}, { queue: 'idle' });
// The second job starts after the first one's outcome was handed in.
await new Promise((resolve) => {
  let runs = 0;
  client.work(() => void (++runs === 2 && resolve()), { queue: 'busy', slots: 1 });
});
await idle.close();
console.log('closed idle');
process.exit(0);
