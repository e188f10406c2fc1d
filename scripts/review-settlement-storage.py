"""Damages the gateways' settlement storage of a real fleet on loopback, and checks that no saved record changes.

Usage: review.py CASE FIRST_PORT [SEED]. NEXBRIDGE_BINARY and NEXBRIDGE_OLD_BINARY name the binaries.
"""
import csv, hashlib, io, json, os, random, shutil, signal, subprocess, sys, time, urllib.request
from pathlib import Path

NEW = os.environ["NEXBRIDGE_BINARY"]
OLD = os.environ.get("NEXBRIDGE_OLD_BINARY")
CASE, PORT = sys.argv[1], int(sys.argv[2])
RANDOM = random.Random(int(sys.argv[3]) if len(sys.argv) > 3 else PORT)
ROOT = Path(f"{CASE}-{PORT}").resolve()
SITES = [str(site) for site in range(32 if "large" in CASE else 4)]
GATEWAYS = ["g0"] if "single" in CASE else ["g0", "g1", "g2"]
MONTH = time.strftime("%Y-%m")
START = time.time()
binary = OLD if CASE.startswith("migration") else NEW
processes, saved_records, segment_hashes, closes = {}, {}, {}, {}

def log(*values): print(f"{time.time()-START:4.0f}", *values, flush=True)
def run_command(arguments, timeout_s=60):
    try: return subprocess.run([binary, *arguments.split()], cwd=ROOT, capture_output=True, text=True, timeout=timeout_s)
    except subprocess.TimeoutExpired: return subprocess.CompletedProcess([], 124, "", "timeout of the script")
def start_process(name, arguments, **options):
    processes[name] = subprocess.Popen([binary, *arguments.split()], cwd=ROOT, stdout=open(ROOT/f"{name}.log", "a"), stderr=subprocess.STDOUT, **options)
def start_nodes(*names):
    for name in names: start_process(name, EXEC.format(name))
def kill_nodes(*names, number=signal.SIGKILL):
    for name in names: processes[name].send_signal(number)
    for name in names: processes[name].wait()
def get_data(name): return ROOT/"fleet/data"/name
def get_store(name): return get_data(name)/"settlement"
def fetch_path(name, path=""):
    try:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        return json.load(opener.open(f"http://127.0.0.1:{PORT+int(name[1:])}/v1/settlement{path}", timeout=5))
    except Exception as error: return {"error": str(error)}
def describe_gateways(): return [(s.get("state"), s.get("description", s.get("error")), s.get("missing_file_count"), processes[g].poll()) for g in GATEWAYS for s in [fetch_path(g)]]
def wait_until(description, condition, timeout_s=60):
    deadline = time.time() + timeout_s
    while not condition():
        if time.time() > deadline:
            log("PROBLEM timeout:", description, describe_gateways()); return False
        time.sleep(0.3)
    return True
def read_records(site):
    output = run_command(f"ledger export --data fleet/data/{site} --content records").stdout
    return {(r["holder"], int(r["sequence"]), r["peer"]): tuple(r[c] for c in ["interval", "counterparty", "energy_mwh", "money_picos", "receipt"]) for r in csv.DictReader(io.StringIO(output)) if r["is_saved"] == "true"}
def get_saved_interval(site): return max((int(r[0]) for r in read_records(site).values()), default=-1)
def check_records():
    for site in SITES:
        records = read_records(site)
        changed = [k for k, v in saved_records.items() if k[0] == site and records.get(k) != v]
        if changed: log("PROBLEM records lost or changed", len(changed), changed[:3], changed[-1])
        for key, value in records.items(): saved_records.setdefault(key, value)
def wait_for_saves(description, timeout_s=60):
    interval = max(fetch_path(g).get("next_interval") or 0 for g in GATEWAYS)
    interval = max([interval] + [get_saved_interval(s) + 1 for s in SITES])
    return wait_until(f"saves after {description}", lambda: all(get_saved_interval(s) >= interval for s in SITES), timeout_s)
def list_segments(name): return sorted(get_store(name).glob("*/*.segment"))
def hash_file(path):
    try: return hashlib.sha256(path.read_bytes()).hexdigest()
    except OSError: return None
def record_segments():
    for g in GATEWAYS:
        for path in list_segments(g):
            if digest := hash_file(path): segment_hashes.setdefault(path.name, digest)
def has_segments(name):
    hashes = {p.name: hash_file(p) for p in reversed(list_segments(name))}
    return all(hashes.get(n) == h for n, h in segment_hashes.items())
def wait_for_repair(description, timeout_s=90):
    is_repaired = wait_until(f"repair after {description}", lambda: all(fetch_path(g).get("state") == "running" and has_segments(g) for g in GATEWAYS), timeout_s)
    log("repaired" if is_repaired else "NOT repaired", description); record_segments()
def wait_for_archive(count): wait_until("archive", lambda: all(len(list(get_store(g).glob("archive/period-*"))) >= count for g in GATEWAYS), 150)
def close_period(period, url=""):
    result = run_command(f"ledger close --month {MONTH} --period {period} {url}", 45)
    if result.returncode: log("close", period, url, "rc", result.returncode, result.stderr[-300:].strip())
    elif closes.setdefault(period, result.stdout) != result.stdout: log("PROBLEM close changed", period, closes[period], result.stdout)
    else: log("close", period, url, "ok")
def flip_bit(path):
    length = path.stat().st_size
    if not length: return
    with open(path, "r+b") as file:
        offset = RANDOM.randrange(length); file.seek(offset); byte = file.read(1)[0]
        file.seek(offset); file.write(bytes([byte ^ 1 << RANDOM.randrange(8)]))
def damage_files(name, pattern, kind):
    for path in get_store(name).glob(pattern):
        if kind == "flip":
            for _ in range(1 + path.stat().st_size // 20000): flip_bit(path)
        elif kind == "delete": path.unlink()
        else: os.truncate(path, 0 if kind == "empty" else path.stat().st_size // 2)
def restore_site(site):
    kill_nodes(site); shutil.rmtree(get_data(site)); start_nodes(site)
    expected = {k for k in saved_records if k[0] == site}
    wait_until(f"site {site} regains {len(expected)} records", lambda: expected <= read_records(site).keys(), 45)
def check_fleet():
    wait_for_saves("the case"); check_records(); restore_site("1"); check_records()
    result = run_command("ledger verify --manifest fleet/fleet.manifest " + " ".join(f"fleet/data/{s}" for s in SITES))
    log("verify rc", result.returncode, (result.stdout + result.stderr)[-250:].strip())
    for g in GATEWAYS: close_period(0, f"--url http://127.0.0.1:{PORT+int(g[1:])}")
    close_period(1); log("end", len(saved_records), "records", len(segment_hashes), "segments", describe_gateways())
def back_up(name, directory, options=""):
    result = run_command(f"gateway backup --data fleet/data/{name} {options} {directory}")
    if result.returncode: log("PROBLEM backup", result.stderr)
def restore_backup(name, directory):
    shutil.rmtree(get_data(name)); shutil.copytree(ROOT/directory, get_data(name))
def move_to_cold(name, periods):
    cold = ROOT/f"cold-{name}"; cold.mkdir(exist_ok=True)
    for period in periods:
        (get_store(name)/f"archive/period-{period}.offline").touch()
        for path in get_store(name).glob(f"archive/period-{period}.*.segment"):
            segment_hashes.pop(path.name, None); shutil.move(path, cold/path.name)

def run_kills():
    deadline, count = time.time() + 120, 0
    while time.time() < deadline:
        name = RANDOM.choice(GATEWAYS); directory = get_store(name)/"segments"
        before, timeout = set(os.listdir(directory)), time.time() + 8
        while set(os.listdir(directory)) == before and time.time() < timeout: time.sleep(0.0005)
        names = GATEWAYS if RANDOM.random() < 0.4 else [name]
        kill_nodes(*names); count += 1
        log("killed", names, [p.suffix for p in directory.glob("*.part")]); start_nodes(*names); check_records()
    wait_for_repair(f"{count} kills")
def run_backfill():
    for name in GATEWAYS * 2:
        kill_nodes(name); shutil.rmtree(get_data(name))
        for _ in range(4):
            start_nodes(name); timeout = time.time() + 6; count = len(list_segments(name))
            while len(list_segments(name)) == count and not list(get_store(name).glob("segments/*.part")) and time.time() < timeout: time.sleep(0.001)
            kill_nodes(name)
        start_nodes(name); wait_for_repair(f"emptied {name}"); check_records()
def run_damage():
    cases = [(p, k) for p in ["pool.sqlite", "pool.sqlite-wal", "bundles/*", "segments/*.state", "segments/*.segment", "archive/*", "*/*"] for k in ["flip", "delete", "empty", "truncate"]]
    random.Random(1).shuffle(cases)
    for index, (pattern, kind) in enumerate(cases[int(sys.argv[3])::3]):
        name = GATEWAYS[index % 3]; is_live = "live" in CASE
        if time.time() - START > 330: break
        if not is_live: kill_nodes(name)
        damage_files(name, pattern, kind)
        if not is_live: start_nodes(name)
        if (pattern, kind) == ("archive/*", "delete"): (get_store(name)/"archive").rmdir()
        wait_for_saves(f"{kind} {pattern}"); wait_for_repair(f"{kind} {pattern} {name}"); check_records()
def run_backup():
    for g in GATEWAYS: back_up(g, f"backup-{g}", "--without-archive" if g == "g1" else "")
    for attempt in range(50):
        start_process("backup", f"gateway backup --data fleet/data/g0 killed-{attempt}")
        while processes["backup"].poll() is None and not (ROOT/f"killed-{attempt}.part/settlement").exists(): pass
        kill_nodes("backup")
        if not (ROOT/f"killed-{attempt}").exists(): back_up("g0", f"killed-{attempt}"); break
    time.sleep(20)
    for g in GATEWAYS:
        kill_nodes(g); restore_backup(g, f"backup-{g}"); start_nodes(g); wait_for_repair(f"backup of {g}"); check_records()
    kill_nodes(*GATEWAYS)
    for g in GATEWAYS: restore_backup(g, f"backup-{g}")
    start_nodes(*GATEWAYS); rebuild_log()
def rebuild_log():
    wait_until("data_lost", lambda: any(fetch_path(g).get("state") == "data_lost" for g in GATEWAYS), 30); log(describe_gateways())
    result = run_command("fleet rebuild-log"); log("rebuild", result.returncode, result.stdout, result.stderr); segment_hashes.clear()
    wait_for_saves("the rebuild", 90); time.sleep(15)
def run_cold():
    kill_nodes("2"); shutil.copytree(get_data("2"), ROOT/"old-site", ignore=shutil.ignore_patterns("*.sock")); start_nodes("2")
    wait_for_archive(5); check_records(); record_segments()
    for period in range(5): close_period(period)
    for g in GATEWAYS: move_to_cold(g, range(4))
    if "site" in CASE:
        kill_nodes("2", "3"); shutil.rmtree(get_data("3")); restore_backup("2", "old-site"); start_nodes("2", "3")
        log("saves with old and empty site", wait_for_saves("old and empty site", 60), [get_saved_interval(s) for s in SITES])
        time.sleep(30); period = fetch_path("g0")["period"] - 2; close_period(period); close_period(5)
        for site in "23": log(site, sorted({k[1] for k in read_records(site)}))
    else:
        close_period(4); close_period(5); log(run_command(f"ledger close --month {MONTH}", 45).stderr)
        kill_nodes("g0"); shutil.rmtree(get_data("g0")); start_nodes("g0"); wait_for_repair("empty g0 with cold periods", 40)
        time.sleep(20); log(describe_gateways()); log(run_command("status").stdout)
    for path in (ROOT/"cold-g1").iterdir(): shutil.copy(path, get_store("g1")/"archive")
    log("moved back to g1"); time.sleep(25)
def run_rebuild():
    wait_for_archive(4); back_up("g0", "backup-g0"); check_records(); time.sleep(4)
    names = GATEWAYS[1:] if "majority" in CASE else GATEWAYS
    if "cold" in CASE:
        for g in GATEWAYS: move_to_cold(g, range(2))
    kill_nodes(*names)
    for g in names:
        if "cold" in CASE: shutil.move(get_store(g)/"archive", ROOT/f"archive-{g}")
        shutil.rmtree(get_data(g))
        if "cold" in CASE: get_store(g).mkdir(parents=True); (get_store(g)/"archive").symlink_to(ROOT/f"archive-{g}")
    start_nodes(*names); rebuild_log(); time.sleep(20)
    log([(p.parent.name, p.name, p.stat().st_size) for p in list_segments("g0")], describe_gateways())
    if "move" in CASE:
        close_period(5)
        for g in GATEWAYS: move_to_cold(g, [0])
        close_period(5)
        for path in (ROOT/"cold-g0").iterdir(): shutil.copy(path, get_store("g0")/"archive")
        close_period(5)
    if "backup" in CASE:
        kill_nodes("g0"); restore_backup("g0", "backup-g0"); start_nodes("g0")
        wait_until("g0 runs", lambda: fetch_path("g0").get("state") == "running"); wait_for_saves("the old backup")
        kill_nodes("g1"); wait_for_saves("g1 is down"); start_nodes("g1"); log(describe_gateways())
def run_everywhere():
    kill_nodes("3"); time.sleep(40); back_up("g0", "backup-g0"); check_records(); record_segments(); kill_nodes(*GATEWAYS)
    for g in GATEWAYS: damage_files(g, "segments/*.segment", "empty")
    start_nodes(*GATEWAYS); time.sleep(25); log(describe_gateways()); start_nodes("3")
    log("saves without the newest segment", wait_for_saves("the damage", 30))
    for path in (ROOT/"backup-g0/settlement").glob("*/*.segment"): shutil.copy(path, get_store("g0")/path.parent.name)
    wait_for_repair("files from the backup", 120)
def run_unmounted():
    archive = get_store("g0")/"archive"; archive.rename(ROOT/"disk"); archive.mkdir(); time.sleep(3); log(describe_gateways()[0])
    result = run_command("gateway backup --data fleet/data/g0 backup-g0")
    log(result.returncode, result.stdout, result.stderr, list((ROOT/"backup-g0/settlement/archive").glob("*")))
    archive.rmdir(); archive.symlink_to(ROOT/"disk"); wait_for_repair("the mount")
    kill_nodes("g0"); damage_files("g0", "segments/*.state", "delete"); (ROOT/"disk").rename(ROOT/"hidden"); (ROOT/"disk").mkdir()
    start_nodes("g0"); time.sleep(15); log(describe_gateways()[0], "files below the mount point:", len(list((ROOT/"disk").iterdir())))
def run_minority():
    kill_nodes("g2"); time.sleep(22); check_records(); record_segments(); kill_nodes("g0", "g1")
    damage_files("g0", sys.argv[4], sys.argv[5]); start_nodes("g0", "g2"); time.sleep(25); log(describe_gateways()); check_records()
    start_nodes("g1"); wait_for_saves("the return of g1"); wait_for_repair("the return of g1")
def run_single():
    kill_nodes("g0"); damage_files("g0", sys.argv[4], "flip"); start_nodes("g0"); segment_hashes.clear()
    wait_for_saves("damage"); time.sleep(30); log(describe_gateways())
def run_migration():
    global binary
    kill_nodes(*SITES, *GATEWAYS, number=signal.SIGTERM); check_records(); binary = NEW
    log(sorted(p.name for p in get_store("g0").rglob("*")))
    if "damage" in CASE:
        damage_files("g0", "archive/period-0.sqlite", "flip"); damage_files("g0", "archive/period-1.sqlite", "truncate")
        damage_files("g1", "pool.sqlite", "flip"); damage_files("g1", "archive/period-2.sqlite", "empty")
    if "disjoint" in CASE:
        for index, g in enumerate(GATEWAYS): damage_files(g, f"archive/period-{index}.sqlite", "empty")
        back_up("g0", "old")
    if "empty" in CASE: shutil.rmtree(get_data("g0")); back_up("g1", "old"); restore_backup("g1", "old")
    for name in GATEWAYS * (8 if "kill" in CASE else 0):
        start_nodes(name); timeout = time.time() + 1
        path = get_store(name)/"salvage"; modified = path.exists() and path.stat().st_mtime_ns
        while time.time() < timeout:
            try:
                if path.stat().st_mtime_ns != modified: break
            except OSError: pass
        time.sleep(RANDOM.random() * 0.03); kill_nodes(name)
        log(name, sorted(p.name for p in get_store(name).iterdir()))
    start_nodes(*GATEWAYS, *SITES)
    wait_until("running", lambda: any(fetch_path(g).get("state") == "running" for g in GATEWAYS))
    for g in GATEWAYS:
        if wait_until(f"{g} runs", lambda: fetch_path(g).get("state") == "running", 30):
            for path in [*get_store(g).glob("pool.before-segments.sqlite*"), *get_store(g).glob("archive/*.sqlite")]: path.unlink()
    wait_for_saves("the migration"); record_segments(); wait_for_repair("the migration")
    if "disjoint" in CASE:
        time.sleep(30); kill_nodes("g0"); restore_backup("g0", "old"); start_nodes("g0"); wait_for_repair("a backup of 0.3.0")
    for g in GATEWAYS:
        kill_nodes(g); shutil.rmtree(get_data(g)); start_nodes(g); wait_for_repair(f"emptied {g}")

EXEC = "fleet exec --process {}"
ROOT.mkdir()
(ROOT/"sites.csv").write_text("site_id,capacity_kwh,max_charge_kw,max_discharge_kw,initial_soc_percent,round_trip_efficiency_percent\n" + "".join(f"{s},2000,500,1000,{40+8*(int(s)%4)},90\n" for s in SITES))
result = run_command(f"fleet init --sites sites.csv --gateways {len(GATEWAYS)} --settlement-interval 3 --period-intervals 3 --mesh-port {PORT} --http-port {PORT} --battery-port {PORT+8}")
assert result.returncode == 0, result.stderr
signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
try:
    start_nodes("battery", *GATEWAYS, *SITES); time.sleep(4)
    start_process("setpoint", "setpoint 1MW --hold 900s")
    wait_for_archive(3 if binary == OLD else 2); check_records(); record_segments(); close_period(0); close_period(1)
    globals()["run_" + CASE.split("_")[0]](); check_fleet()
finally:
    kill_nodes(*processes)
