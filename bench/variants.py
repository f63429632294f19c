"""Usage: variants.py DIRECTORY FLAGS RATES VARIANT... Runs one phase for each variant and rate."""
import json, os, re, subprocess, sys, tempfile
directory, flags, rates, *variants = sys.argv[1:]
path = tempfile.mktemp()
phases = [("warm", rates.split(",")[0])] + [(v, r) for v in variants for r in rates.split(",")]
command = ["bin/fleet", "run", *flags.split(), *(f"--phase=--rate {r} --warmup {3 if v == 'warm' else 0.25}s" for v, r in phases)]
process = subprocess.Popen(command, env={**os.environ, "TMPDIR": directory, "VARIANT_PATH": path}, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
remaining, output = iter(phases), ""
for line in process.stdout:
    output += line
    if "running for" in line:
        name, rate = next(remaining)
        with open(path, "w") as file:
            json.dump({k: int(v) for k, v in re.findall(r"([A-Za-z]+)(\d+)", name) if k != "Trace" or rate != "0"}, file)
rows = re.findall(r"Throughput +(\d+).*?p50 ([\d.]+) ms, p99 ([\d.]+) ms.*?Storage CPU +([\d.]+).*?Client CPU +([\d.]+) \S+ and ([\d.]+)", output, re.S)
for (name, rate), row in list(zip(phases, rows))[1:]:
    n, p50, p99, storage, client, switches = map(float, row)
    print(f"|{n/1000:.0f}k" if rate == "0" else f"\n{name} {p50:.2f} {p99:.1f}", f"s{storage:.0f} c{client:.0f} {switches:.1f}", end="")
print("\n" + open(path + ".trace").read() if os.path.exists(path + ".trace") else "", output[-300:] if process.wait() else "")
