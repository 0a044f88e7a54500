import java.nio.file.*;
import java.util.*;
import org.objectweb.asm.*;
import org.objectweb.asm.tree.*;
import org.objectweb.asm.tree.analysis.*;

/** Prints the cycles of a call graph that follows callbacks. Arguments: folders of classes. Needs ASM. */
public class Cycles {
  sealed interface Src {}
  record Param(int i) implements Src {}
  record Field(String name) implements Src {}
  record Lambda(InvokeDynamicInsnNode at) implements Src {}
  record V(int size, Set<Src> from) implements Value { public int getSize() { return size; } }

  static Map<String, ClassNode> classes = new TreeMap<>();
  static Map<String, Set<String>> subs = new HashMap<>(), edges = new TreeMap<>(), escapes = new HashMap<>();
  static Map<String, Body> bodies = new TreeMap<>();
  static Map<String, Set<Integer>> calledParams = new HashMap<>();
  static boolean changed;

  static <T> void add(Map<String, Set<T>> map, String key, T value) { changed |= map.computeIfAbsent(key, _ -> new LinkedHashSet<>()).add(value); }
  static <T> List<T> get(Map<String, Set<T>> map, String key) { return List.copyOf(map.getOrDefault(key, Set.of())); }

  static Set<String> targets(String owner, String signature, boolean virtual) {
    Set<String> found = new TreeSet<>();
    for (var up = new ArrayDeque<>(List.of(owner)); !up.isEmpty() && found.isEmpty(); ) {
      ClassNode c = classes.get(up.remove());
      if (c == null) continue;
      if (bodies.containsKey(c.name + "." + signature)) found.add(c.name + "." + signature);
      up.add(c.superName);
      up.addAll(c.interfaces);
    }
    if (virtual && classes.containsKey(owner)) get(subs, owner).forEach(sub -> found.addAll(targets(sub, signature, true)));
    return found;
  }

  static class Body extends Interpreter<V> {
    final String id;
    final Map<AbstractInsnNode, List<V>> uses = new LinkedHashMap<>();
    final SourceInterpreter sizes = new SourceInterpreter();
    int params;
    Body(String id) { super(Opcodes.ASM9); this.id = id; }
    public V newValue(Type t) { return t == Type.VOID_TYPE ? null : new V(t == null ? 1 : t.getSize(), Set.of()); }
    public V newParameterValue(boolean instance, int local, Type t) { return new V(t.getSize(), Set.of(new Param(params++))); }
    V read(AbstractInsnNode i, int size) { return new V(size, i instanceof FieldInsnNode f ? Set.of(new Field(f.owner + "#" + f.name)) : Set.of()); }
    public V newOperation(AbstractInsnNode i) { return read(i, sizes.newOperation(i).size); }
    public V copyOperation(AbstractInsnNode i, V v) { return v; }
    public V unaryOperation(AbstractInsnNode i, V v) { return i.getOpcode() == Opcodes.CHECKCAST ? v : read(i, sizes.unaryOperation(i, null).size); }
    public V binaryOperation(AbstractInsnNode i, V a, V b) { uses.put(i, List.of(a, b)); return new V(sizes.binaryOperation(i, null, null).size, Set.of()); }
    public V ternaryOperation(AbstractInsnNode i, V a, V b, V c) { return null; }
    public void returnOperation(AbstractInsnNode i, V v, V e) { uses.put(i, List.of(v)); }
    public V merge(V a, V b) { var all = new HashSet<>(a.from); all.addAll(b.from); return new V(Math.min(a.size, b.size), all); }
    public V naryOperation(AbstractInsnNode i, List<? extends V> args) {
      uses.put(i, List.copyOf(args));
      Set<Src> from = new HashSet<>();
      if (i instanceof InvokeDynamicInsnNode d && d.bsm.getOwner().endsWith("LambdaMetafactory")) from.add(new Lambda(d));
      else if (i instanceof MethodInsnNode m && classes.containsKey(m.owner)) targets(m.owner, m.name + m.desc, true).forEach(t -> from.add(new Field("result of " + t)));
      else if (i instanceof MethodInsnNode && !args.isEmpty()) from.addAll(args.get(0).from());
      return new V(sizes.naryOperation(i, List.of()).size, from);
    }
    Set<String> bodiesOf(InvokeDynamicInsnNode d) { Handle h = (Handle) d.bsmArgs[1]; return targets(h.getOwner(), h.getName() + h.getDesc(), true); }
    /** The value may be called by this method, or by whoever calls what a field holds. */
    void calledBy(String caller, V v, int depth) {
      for (Src s : v.from) switch (s) {
        case Param p -> { if (caller.equals(id)) add(calledParams, id, p.i); else add(escapes, id + p.i, caller); }
        case Field f -> { if (!caller.equals(f.name)) add(edges, caller, f.name); }
        case Lambda l -> { for (String t : bodiesOf(l.at)) {
          add(edges, caller, t);
          for (int p : get(calledParams, t)) if (p < uses.get(l.at).size() && depth < 9) calledBy(caller, uses.get(l.at).get(p), depth + 1);
        } }
      }
    }
    void passed(String target, List<V> args) { for (int p = 0; p < args.size(); p++) for (String field : get(escapes, target + p)) calledBy(field, args.get(p), 0); }
    void step() {
      uses.forEach((i, args) -> {
        if (i instanceof FieldInsnNode f) calledBy(f.owner + "#" + f.name, args.get(1), 0);
        else if (i.getOpcode() == Opcodes.ARETURN) calledBy("result of " + id, args.get(0), 0);
        else if (i instanceof InvokeDynamicInsnNode d && d.bsm.getOwner().endsWith("LambdaMetafactory")) bodiesOf(d).forEach(t -> passed(t, args));
        else if (i instanceof MethodInsnNode m) {
          for (String t : targets(m.owner, m.name + m.desc, m.getOpcode() != Opcodes.INVOKESPECIAL)) {
            add(edges, id, t);
            get(calledParams, t).forEach(p -> calledBy(id, args.get(p), 0));
            passed(t, args);
          }
          if (args.isEmpty()) return;
          if (m.getOpcode() == Opcodes.INVOKEINTERFACE && (classes.containsKey(m.owner) || m.owner.matches("java/lang/Runnable|java/util/function/.*"))) calledBy(id, args.get(0), 0);
          else if (classes.containsKey(m.owner) || m.name.matches("execute|schedule.*|submit|start|unstarted|.*Async|<init>|requireNonNull.*|remove|contains.*|equals|get.*")) return;
          else for (V arg : args.subList(1, args.size())) {
            if (m.name.matches("add(All|First|Last)?|put.*|offer.*|set|push")) { for (Src s : args.get(0).from) if (s instanceof Field f) calledBy(f.name, arg, 0); }
            else if (m.desc.matches(".*(function/|Runnable|Listener|Comparator).*")) {
              calledBy(id, arg, 0);
              for (Src s : arg.from) if (s instanceof Lambda l && (bodiesOf(l.at).isEmpty() || bodiesOf(l.at).stream().anyMatch(t -> get(calledParams, t).stream().anyMatch(p -> p >= uses.get(l.at).size())))) calledBy(id, args.get(0), 0);
            }
          }
        }
      });
    }
  }

  static Map<String, Integer> order = new HashMap<>();
  static LinkedHashSet<String> stack = new LinkedHashSet<>();
  static String brief(String id) { return id.replaceAll("\\(.*", "").replaceAll("[a-z/]*/", "").replaceAll("lambda\\$(\\w+)\\$\\d+", "$1"); }
  static int visit(String node) {
    int own = order.size(), low = own;
    order.put(node, own);
    stack.add(node);
    for (String next : get(edges, node)) low = Math.min(low, !order.containsKey(next) ? visit(next) : stack.contains(next) ? order.get(next) : low);
    if (low == own) {
      List<String> cycle = new ArrayList<>();
      while (stack.contains(node)) cycle.add(stack.removeLast());
      if ((cycle.size() > 1 || get(edges, node).contains(node)) && cycle.stream().anyMatch(bodies::containsKey)) System.out.println(cycle.reversed().stream().map(Cycles::brief).distinct().toList());
    }
    return low;
  }

  public static void main(String[] folders) throws Exception {
    for (String folder : folders) for (Path file : Files.walk(Path.of(folder)).filter(p -> p.toString().endsWith(".class")).toList()) {
      ClassNode c = new ClassNode();
      new ClassReader(Files.readAllBytes(file)).accept(c, 0);
      classes.put(c.name, c);
      add(subs, c.superName, c.name);
      c.interfaces.forEach(i -> add(subs, i, c.name));
      for (MethodNode m : c.methods) if (m.instructions.size() > 0) bodies.computeIfAbsent(c.name + "." + m.name + m.desc, Body::new);
    }
    for (ClassNode c : classes.values()) for (MethodNode m : c.methods) if (m.instructions.size() > 0) new Analyzer<>(bodies.get(c.name + "." + m.name + m.desc)).analyze(c.name, m);
    do { changed = false; bodies.values().forEach(Body::step); } while (changed);
    for (String node : edges.keySet()) if (!order.containsKey(node)) visit(node);
  }
}
