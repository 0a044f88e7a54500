"""sample.py PID [METRICS_URL]: a JSON line every 5 s about this machine and that process, until it ends."""
import collections, glob, json, os, re, sys, time, urllib.request
pid = sys.argv[1]
def lines(p): return open(p).read().splitlines()
def cpu(p): f = open(f'/proc/{p}/stat').read().rsplit(')', 1)[1].split(); return [int(f[11]), int(f[12]), int(f[21]) * 4096]
def family(p):
    yield p
    for f in glob.glob(f'/proc/{p}/task/*/children'):
        for c in open(f).read().split(): yield from family(c)
last, groups = {}, collections.defaultdict(lambda: [0, 0, 0])
while os.path.exists(f'/proc/{pid}'):
  try:
    s = {'t': round(time.time(), 2), 'cpu': [int(x) for x in lines('/proc/stat')[0].split()[1:9]]}
    s['p'] = cpu(pid)
    for task in glob.glob(f'/proc/{pid}/task/*'):
        try: name, now = re.sub(r'[-#\d ]*$', '', lines(task + '/comm')[0]), [int(x) for x in lines(task + '/schedstat')[0].split()]
        except OSError: continue
        groups[name] = [g + a - b for g, a, b in zip(groups[name], now, last.get(task, (0, 0, 0)))]; last[task] = now
    s['th'] = {n: [g[0] // 10**6, g[1] // 10**6, g[2]] for n, g in groups.items() if g[0] > 3e8}  # ms running, ms waiting for a core, slices
    s['net'] = {}
    for l in lines('/proc/net/dev')[2:]:
        n, v = l.split(':'); v = v.split()
        if int(v[8]): s['net'][n.strip()] = [int(v[i]) for i in (0, 8, 9)]
    for l in lines('/proc/diskstats'):
        v = l.split()
        if v[2] == 'vda': s['io'] = [int(v[i]) for i in (3, 5, 7, 9, 12)]
    v = os.statvfs('/'); s['free'] = v.f_bavail * v.f_frsize
    if len(sys.argv) > 2:
        try:
            m = s['m'] = {}
            for l in urllib.request.urlopen(sys.argv[2], timeout=4).read().decode().splitlines():
                if not l.startswith('tidewater_'): continue
                k, v = l[10:].rsplit(' ', 1); n = k.split('{')[0]
                if n == 'enqueue_seconds_bucket': s.setdefault('h', []).append(int(float(v)))
                elif re.match('jobs_(unf|del|run|enq|comp)|replicas|ready|disk_bytes|dispatch_bytes|enqueue_seconds_|copies_owed', n) and float(v): m[n] = round(m.get(n, 0) + float(v), 3)
        except Exception as e: s['err'] = str(e)[:60]
    print(json.dumps(s, separators=(',', ':')), flush=True)
  except OSError: pass
  time.sleep(5 - time.time() % 5)
