"""Scenarios of the review."""
import csv, io, json, shutil, signal, time, urllib.request, urllib.error
from harness import *
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
OLD = "target/release-0.3.0/nexbridge"
def list_nodes(f): return [f"g{i}" for i in range(f.gateway_count)] + [str(i) for i in range(SITE_COUNT)]
def reboot_nodes(f, names):
    for n in names:
        if n in f.processes: f.stop_process(n)
    for n in names:
        for p in (f.directory/"fleet/data"/n).rglob("clock.json"):
            c = json.loads(p.read_text()); c["reading"]["boot_id"] = 0; p.write_text(json.dumps(c))
    f.log_message(f"rebooted {names}")
def start_named(f, names):
    for n in names: f.start_gateway(int(n[1:])) if n[0]=="g" else f.start_site(int(n))
def set_offsets(f, names, s):
    for n in names: (f.directory/f"{n}.offset").write_text(str(s))
def log_state(f, label, duration_s=3, index=0):
    t=f.get_time(); net=f.read_power(t,t+duration_s); time.sleep(.2)
    rows=[l.split(",") for l in (f.directory/"traces/gross_power.csv").read_text().split("\n")[1:-1]]
    gross={float(r[0]):float(r[1])/1e6 for r in rows}
    circ=[(gross[a]-abs(p))/2 for a,p in net if a in gross] or [-1]
    try:
        s=f.fetch_status(index)
        d=f"err={s['fleet_time_ms']/1e3-time.time():.1f} anchored={s['clocks']['is_anchored']} control={s.get('control')} limits={[(l['limit']['power_w'],l['state']) for l in s['limits']]} alarms={[a['message'] for a in s['alarms']]}"
    except OSError as e: d=str(e)
    f.log_message(f"## {label}: net {min(p for _,p in net):.2f}..{max(p for _,p in net):.2f} circ {min(circ):.3f}..{max(circ):.3f} {d}")
def set_cap(f,*a,**k): return f.run_command("limit","fleet","--circulating",*a,**k)
def format_time(s): return datetime.datetime.fromtimestamp(time.time()+s, datetime.UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
def set_time(f, s): f.run_command("fleet","set-time","--force",environment=f.set_clock_offset("client",s))
def cut_sites(ids, table="cut"):
    inside="{"+",".join(str(MESH_PORT+i) for i in ids)+"}"
    add_packet_filter(table, f"udp dport {inside} udp sport != {inside} drop", f"udp sport {inside} udp dport != {inside} drop")
def encode_varint(v): return bytes([v]) if v<128 else bytes([v&127|128])+encode_varint(v>>7)
class LegacyClient:
    def __init__(s,f):
        s.f=f; s.key=Ed25519PrivateKey.generate(); s.public=s.key.public_key().public_bytes_raw()
    def post(s,kind,fields):
        st=s.f.fetch_status()
        b=f"nexbridge {kind} v1\0".encode()+bytes.fromhex(st["fleet_id"])+b"".join(encode_varint(v<<1^v>>63 if n=="power_w" else v) for n,v in fields.items())+s.public
        body=json.dumps({"fleet_id":st["fleet_id"],**fields,"operator_key":s.public.hex(),"signature":s.key.sign(b).hex()}).encode()
        out=[]
        for i in range(s.f.gateway_count):
            try: r=json.load(OPENER.open(urllib.request.Request(get_gateway_url(i)+{"stop":"/v1/stop","setpoint":"/v1/setpoints"}[kind],body,{"Content-Type":"application/json"}))); out.append(r["holds_command"])
            except urllib.error.HTTPError as e: out.append(json.load(e)["message"][:90])
        s.f.log_message(f"legacy {kind} {fields.get('power_w')} -> {out}")
    def send_setpoint(s,w,sequence=None):
        st=s.f.fetch_status(); s.sequence=sequence or max(st["fleet_time_ms"]*1000,st["highest_sequence"]+1)
        s.post("setpoint",dict(sequence=s.sequence,power_w=w,issued_at_ms=st["fleet_time_ms"],lifetime_ms=30000,gateway_mask=st["gateway_mask"]))
    def send_stop(s,v=True):
        st=s.f.fetch_status(); s.post("stop",dict(sequence=st["highest_sequence"]+1,is_stopped=v,issued_at_ms=st["fleet_time_ms"]))
def start_legacy(f):
    f.start_fleet(); c=LegacyClient(f); f.run_command("fleet","operator","add",c.public.hex()); time.sleep(3); return c
def start_unbalanced(f):
    f.levels=[25,75]; f.start_fleet(); f.start_process("hold","setpoint","0W","--hold","10min")

def run_cap_restart(f):
    start_unbalanced(f); time.sleep(10); log_state(f,"uncapped"); set_cap(f,"500kW"); log_state(f,"capped",20)
    reboot_nodes(f,list_nodes(f)); time.sleep(3); start_named(f,list_nodes(f)); log_state(f,"blackout",30)
    reboot_nodes(f,list_nodes(f))
    for i in range(3): shutil.rmtree(f.directory/f"fleet/data/g{i}")
    start_named(f,list_nodes(f)); time.sleep(5); f.run_command("setpoint","0W","--once"); log_state(f,"empty gateways",25)
def run_cap_stop(f):
    start_unbalanced(f); set_cap(f,"1MW"); log_state(f,"capped",18); f.run_command("stop"); log_state(f,"stopped"); set_cap(f,"300kW"); f.run_command("stop","--release"); f.run_command("setpoint","0W","--once"); log_state(f,"released",25)
    f.run_command("stop"); f.run_command("limit","fleet","--clear"); log_state(f,"cleared under stop"); set_cap(f,"200kW");f.run_command("stop","--release"); f.run_command("setpoint","0W","--once"); log_state(f,"released",22)
def run_cap_cut(f):
    start_unbalanced(f); set_cap(f,"2MW"); log_state(f,"capped",18); cut_sites([0,1]); set_cap(f,"200kW"); log_state(f,"cut",15); remove_packet_filter("cut"); log_state(f,"healed",15)
    f.run_command("limit","fleet","--clear"); time.sleep(8); cut_sites([0,1]); set_cap(f,"200kW"); log_state(f,"first cap, cut",5); set_cap(f,"100kW","--from",format_time(40),"--for","1min"); remove_packet_filter("cut"); time.sleep(8); log_state(f,"healed",5)
def run_cap_timed(f):
    f.levels=[25,75]; set_offsets(f,list_nodes(f),-7200); start_unbalanced(f); set_cap(f,"300kW","--for","90min"); log_state(f,"capped",16)
    set_offsets(f,list_nodes(f),0); time.sleep(3); log_state(f,"clocks corrected"); f.run_command("fleet","set-time"); time.sleep(12); log_state(f,"after set-time",5)
    set_cap(f,"300kW","--for","90min"); set_time(f,-7200); log_state(f,"back",5); f.run_command("status","--events")
def run_cap_timed_blackout(f):
    start_unbalanced(f); set_cap(f,"300kW","--for","90min"); N=list_nodes(f)
    reboot_nodes(f,N); set_offsets(f,N[:3],86400); start_named(f,N); log_state(f,"gateways +1d",30); set_cap(f,"200kW","--for","1min"); set_cap(f,"2MW")
    set_offsets(f,N,0); time.sleep(5); log_state(f,"corrected",10)
def run_cap_input(f):
    f.start_fleet()
    for a in (["-1MW"],["2"],["2mW"],["2MWh"],["NaN"],["1e30W"],["99999999MW"],["0.1W"],["1MW","--for","0s"],["1MW","--for","1ms"],["1MW","--for","999999999999h"],["1MW","--for","30d"],["1MW","--until","2020-01-01T00:00Z"],["1MW","--from","2020-01-01T00:00Z"],["1MW","--from","2020-01-01T00:00Z","--for","1h"],["1MW","--from","9999-12-31T00:00Z","--for","48h"],["1MW","--until","14:00"],["1MW","--until","2028-01-01T14:00"],["5MW"]):
        set_cap(f,*a)
    f.run_command("status"); f.run_command("limit","fleet","--clear"); f.run_command("limit","fleet","--clear")
    set_cap(f,"2MW"); cut_mesh_links(2); time.sleep(4); set_cap(f,"1MW","--url",get_gateway_url(2)); f.run_command("limit","fleet","--clear","--url",get_gateway_url(2)); remove_packet_filter("mesh_g2"); time.sleep(6); log_state(f,"after clear at a minority")
def run_cap_speed(f):
    start_unbalanced(f); time.sleep(15); log_state(f,"uncapped")
    for c in ("5MW","2MW","4MW","1MW","3MW"): set_cap(f,c); log_state(f,c,16)
    f.run_command("limit","fleet","--clear")
def run_blackout(f):
    f.start_fleet(); N=list_nodes(f); G=N[:f.gateway_count]; S=N[f.gateway_count:]
    f.start_process("a","setpoint","1MW","--hold","10min"); time.sleep(3); f.send_signal("a",signal.SIGSTOP)
    f.start_process("b","setpoint","-2MW","--hold","10min"); time.sleep(3); f.send_signal("b",signal.SIGSTOP)
    reboot_nodes(f,N); set_offsets(f,S,-3600); set_offsets(f,G,86400); start_named(f,N); time.sleep(4); f.send_signal("a",signal.SIGCONT); log_state(f,"only the superseded hold",10)
    f.send_signal("b",signal.SIGCONT); time.sleep(4); log_state(f,"newest hold"); f.log_message(f.read_output("a")+f.read_output("b"))
    f.run_command("stop"); log_state(f,"stopped"); reboot_nodes(f,N); start_named(f,N); log_state(f,"blackout while stopped",8); f.run_command("stop","--release"); log_state(f,"released",5)
    f.run_command("setpoint","3MW","--once"); time.sleep(1); log_state(f,"3MW"); f.run_command("fleet","set-time"); f.run_command("fleet","set-time","--force"); log_state(f,"set")
    set_offsets(f,N,0); time.sleep(3); reboot_nodes(f,N); start_named(f,N); log_state(f,"blackout within the lifetime, right clocks",10)
def run_blackout_one(f): f.gateway_count=1; run_blackout(f)
def run_old_disk(f):
    f.start_fleet(); N=list_nodes(f)
    f.start_process("a","setpoint","1MW","--hold","10min","--url",get_gateway_url(2)); time.sleep(4); cut_mesh_links(2); time.sleep(2)
    f.run_command("setpoint","-2MW","--once","--url",get_gateway_url(0)+","+get_gateway_url(1)); time.sleep(2); log_state(f,"newer")
    reboot_nodes(f,N); shutil.rmtree(f.directory/"fleet/data/g0"); remove_packet_filter("mesh_g2"); start_named(f,[n for n in N if n!="g1"]); time.sleep(8); log_state(f,"g0 empty, g1 down",5); f.log_message(f.read_output("a"))
    start_named(f,["g1"]); time.sleep(6); log_state(f,"g1 back")
def create_old_fleet(f):
    (f.directory/"sites.csv").write_text(SITES_HEADER+"".join(f"{i},2000,1000,1000,{[25,75][i%2]},90\n" for i in range(SITE_COUNT))); f.run_command("fleet","init","--sites","sites.csv",program=OLD,is_quiet=True,is_required=True)
def run_old_cli(f):
    create_old_fleet(f)
    f.start_fleet(); f.run_command("status",program=OLD); f.start_process("a","setpoint","1MW","--hold","10min",program=OLD); time.sleep(12); log_state(f,"old hold")
    f.run_command("setpoint","-2MW","--once"); time.sleep(5); log_state(f,"new"); f.run_command("setpoint","3MW","--once",program=OLD,environment=f.set_clock_offset("c",60)); time.sleep(1);log_state(f,"old +60")
    f.run_command("setpoint","2MW","--once",program=OLD,environment=f.set_clock_offset("c",2)); time.sleep(1);log_state(f,"old +2")
    f.run_command("stop",program=OLD); time.sleep(1); log_state(f,"old stop"); f.run_command("status",program=OLD); f.run_command("stop","--release",program=OLD); f.run_command("stop","--release"); f.log_message(f.read_output("a"))
    set_cap(f,"0W"); f.run_command("setpoint","2MW","--once",program=OLD); f.run_command("status",program=OLD)
def run_old_cli_cap(f):
    create_old_fleet(f)
    start_unbalanced(f); set_cap(f,"300kW"); time.sleep(20); f.run_command("status"); f.run_command("status",program=OLD); f.run_command("setpoint","2MW","--once",program=OLD); log_state(f,"x"); f.run_command("stop",program=OLD); time.sleep(1); log_state(f,"old stop under a cap")
def run_legacy(f):
    c=start_legacy(f); c.send_setpoint(1000000); time.sleep(3); c.send_setpoint(1000000,c.sequence+1); time.sleep(3)
    f.run_command("setpoint","-2MW","--once"); time.sleep(2); c.send_setpoint(1000000,c.sequence+1); time.sleep(3); set_time(f,-8); c.send_setpoint(1000000,c.sequence+1); time.sleep(1); log_state(f,"superseded hold after a step back; expected -2")
    c.send_setpoint(1500000); time.sleep(1); c.send_stop(); time.sleep(1); log_state(f,"stop"); f.run_command("stop","--release"); time.sleep(3); c.send_setpoint(1500000,c.sequence+1); set_time(f,-17);  c.send_setpoint(1500000,c.sequence+1); time.sleep(1); log_state(f,"stopped hold after a step back; expected 0")
    c.send_setpoint(500000); time.sleep(3); set_time(f,0); c.send_setpoint(500000,c.sequence+1)
    reboot_nodes(f,list_nodes(f)); f.start_nodes(); time.sleep(3); c.send_setpoint(700000,f.fetch_status()["highest_sequence"]+1); time.sleep(1); log_state(f,"highest+1 after blackout"); c.send_stop(); c.send_stop(False)
def run_station(f):
    f.start_fleet(); f.start_station(); m=Master(); N=list_nodes(f)
    def send_setpoint(label,mw): r=m.send_setpoint(mw); time.sleep(1); log_state(f,f"{label}: station {mw} -> {r}, 203={m.points.get(203)}",2)
    send_setpoint("remote",1); f.run_command("setpoint","-2MW","--once"); send_setpoint("locked",3)
    reboot_nodes(f,N); f.start_nodes(); time.sleep(2); send_setpoint("locked after blackout",3); f.run_command("hand-back"); send_setpoint("handed back",2)
    reboot_nodes(f,N); f.start_nodes(); time.sleep(2); send_setpoint("remote after blackout",1)
    cut_mesh_links(2); time.sleep(4); f.run_command("setpoint","-1MW","--once","--url",get_gateway_url(2)); send_setpoint("manual at a minority",2); remove_packet_filter("mesh_g2"); time.sleep(5); send_setpoint("healed",3)
    f.run_command("setpoint","-1MW","--once"); time.sleep(2); cut_mesh_links(2); time.sleep(4); f.run_command("hand-back","--url",get_gateway_url(2)); send_setpoint("hand-back at a minority",2); remove_packet_filter("mesh_g2"); time.sleep(5); send_setpoint("healed",3)
    f.run_command("setpoint","-1MW","--once"); f.log_message("station stop "+m.send_stop()); f.run_command("stop","--release"); time.sleep(2)
    for i in range(3): f.stop_process(f"g{i}"); shutil.rmtree(f.directory/f"fleet/data/g{i}")
    start_named(f,N[:3]); time.sleep(10); send_setpoint("locked, gateways lost disks",3)
def run_bill(f):
    f.start_fleet("--settlement-interval","10"); N=list_nodes(f); time.sleep(5); f.start_process("a","setpoint","3.6MW","--hold","10min"); time.sleep(22)
    set_time(f,40); time.sleep(22); set_time(f,0); time.sleep(8)
    if os.environ.get("BLACKOUT"): reboot_nodes(f,N); start_named(f,N)
    log_state(f,"catching up",10); time.sleep(42); f.run_command("stop"); log_state(f,"end",28)
    f.log_message(f"true Wh per site {sum(p for _,p in f.read_power(0,f.get_time()-1))/100*1e6/3600/SITE_COUNT:.0f}")
    for i in "03":
        r=f.run_command("ledger","export","--data",f"fleet/data/{i}","--content","intervals",is_quiet=True); print(r.stdout,r.stderr)
def run_once_blackout(f):
    f.start_fleet(); N=list_nodes(f); f.run_command("setpoint","3MW","--once"); time.sleep(2); reboot_nodes(f,N); time.sleep(7); start_named(f,N); log_state(f,"once after blackout",12)
def run_old_disk_030(f):
    f.start_fleet(); N=list_nodes(f)
    f.start_process("a","setpoint","1MW","--hold","10min","--url",get_gateway_url(2)); time.sleep(4); cut_mesh_links(2); time.sleep(2)
    f.run_command("setpoint","-2MW","--once","--url",get_gateway_url(0)+","+get_gateway_url(1)); time.sleep(6)
    reboot_nodes(f,N); shutil.rmtree(f.directory/"fleet/data/g0"); remove_packet_filter("mesh_g2"); start_named(f,[n for n in N if n!="g1"]); time.sleep(8); t=f.get_time(); print(f.measure_power(t,t+5), f.read_output("a"))
def run_lock_disk(f):
    f.start_fleet(); f.start_station(); m=Master(); N=list_nodes(f); cut_mesh_links(2); time.sleep(3)
    f.run_command("setpoint","-2MW","--once","--url",get_gateway_url(0)+","+get_gateway_url(1)); time.sleep(3)
    for n in ("g0","g1"): f.stop_process(n)
    shutil.rmtree(f.directory/"fleet/data/g0"); remove_packet_filter("mesh_g2"); start_named(f,["g0"]); time.sleep(6); f.log_message(m.send_setpoint(3)); log_state(f,"lock, g0 empty g1 down")
def run_stop_minority(f):
    f.start_fleet(); N=list_nodes(f); f.start_process("a","setpoint","1MW","--hold","10min"); time.sleep(3); reboot_nodes(f,N); set_offsets(f,N,-86400*800); start_named(f,N[2:]); time.sleep(5)
    f.run_command("stop"); f.run_command("limit","fleet","--circulating","1MW","--until",format_time(600)); start_named(f,N[:2]); time.sleep(8); log_state(f,"stop at a minority"); f.run_command("stop","--release"); time.sleep(5); log_state(f,"released"); f.run_command("fleet","set-time"); log_state(f,"set"); f.log_message(f.read_output("a"))
def run_bill_blackout(f):
    f.start_fleet("--settlement-interval","10"); N=list_nodes(f); time.sleep(5); f.start_process("a","setpoint","3.6MW","--hold","10min"); time.sleep(22)
    reboot_nodes(f,N); set_offsets(f,N[:3],3600); start_named(f,N); log_state(f,"no anchor",35); f.run_command("fleet","set-time"); time.sleep(22); f.run_command("stop"); log_state(f,"end",28)
    f.log_message(f"true Wh per site {sum(p for _,p in f.read_power(0,f.get_time()-1))/100*1e6/3600/SITE_COUNT:.0f}")
    print(f.run_command("ledger","export","--data","fleet/data/0","--content","intervals",is_quiet=True).stdout)
def run_bill_back(f):
    f.start_fleet("--settlement-interval","10"); time.sleep(5); f.start_process("a","setpoint","3.6MW","--hold","10min"); time.sleep(17)
    if not os.environ.get("CONTROL"): set_time(f,int(os.environ.get("STEP",-30)))
    time.sleep(45); f.run_command("stop"); time.sleep(float(os.environ.get("TAIL",70)))
    f.log_message(f"true Wh {sum(p for _,p in f.read_power(0,f.get_time()-1))/100*1e6/3600:.0f}")
    sums={}
    for i in range(6):
        for r in csv.DictReader(io.StringIO(f.run_command("ledger","export","--data",f"fleet/data/{i}","--content","intervals",is_quiet=True).stdout)):
            s=sums.setdefault(r["interval"],[0]*6)
            for k,c in enumerate(["metered_wh","fair_share_wh","saved_wh","pending_wh","carried_wh"]): s[k]+=int(r[c] or 0)
            s[5]+=1
    for k,v in sums.items(): print(k,v)
    print([sum(v[k] for v in sums.values()) for k in range(5)])
    for c in ("positions","months"): print(f.run_command("ledger","export","--data","fleet/data/0","--content",c,is_quiet=True).stdout)
def run_year(f):
    f.start_fleet(); N=list_nodes(f); f.start_process("a","setpoint","3MW","--hold","10min"); time.sleep(8); set_time(f,366*86400)
    for _ in range(4): log_state(f,"a year ahead",15)
    f.run_command("status"); set_time(f,0); log_state(f,"back",10); f.run_command("stop"); time.sleep(1); log_state(f,"stopped"); f.run_command("status")
def run_cap_crash(f):
    start_unbalanced(f); set_cap(f,"1MW"); time.sleep(20); log_state(f,"capped")
    for n in ("0","2","4","g0"): f.stop_process(n)
    log_state(f,"charging sites crashed",20); start_named(f,["0","2","4","g0"]); log_state(f,"returned",20)
    f.send_signal("1",signal.SIGSTOP); set_cap(f,"200kW"); f.send_signal("1",signal.SIGCONT); log_state(f,"paused site resumed",15)
    f.stop_process("3"); shutil.rmtree(f.directory/"fleet/data/3"); start_named(f,["3"]); log_state(f,"empty site",20)
VARIANTS={k[4:]:v for k,v in list(globals().items()) if k.startswith("run_") and k!="run_scenario"}
def execute(f,a):
    VARIANTS[a.variant](f)
    for p in f.directory.glob("*.log"):
        if "panic" in p.read_text(): print("PANIC",p,p.read_text()[-600:])
    return False,"done"
run_scenario(execute,list(VARIANTS))
