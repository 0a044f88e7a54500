import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Instruction;
import java.lang.classfile.instruction.LabelTarget;

/**
 * Counts the bytecodes and the allocation of a build's rehearsal, which is a brownout in simulated
 * time. Unlike times, these hardly vary, so two builds can be told apart by a fraction of a percent.
 * It sees neither cache misses, system calls nor the codecs' generated classes.
 *
 * <p>Usage: java scripts/CountWork.java build/lib EMPTY_FOLDER
 */
static final ClassDesc COUNTER = ClassDesc.of("java.lang.Bytecodes");

static final String DRIVER =
    """
    void main() throws Exception {
      var threads = (com.sun.management.ThreadMXBean) java.lang.management.ManagementFactory.getThreadMXBean();
      var count = Class.forName("java.lang.Bytecodes").getField("count");
      var run = Stream.of(io.tidewater.server.rehearsal.Rehearsal.class.getMethods()).filter(m -> m.getName().equals("run")).findAny().get();
      Object[] arguments = Arrays.copyOf(new Object[] {(BooleanSupplier) () -> true}, run.getParameterCount());
      run.invoke(null, arguments); // Loads the classes.
      count.setLong(null, 0);
      long before = threads.getCurrentThreadAllocatedBytes();
      long jobs = (int) run.invoke(null, arguments);
      long bytecodes = count.getLong(null);
      long bytes = threads.getCurrentThreadAllocatedBytes() - before;
      IO.println("%d jobs, each %d bytecodes and %d bytes allocated".formatted(jobs, bytecodes / jobs, bytes / jobs));
    }
    """;

static final class Counting implements CodeTransform {
  private final String name;
  private long uncounted;

  Counting(String name) {
    this.name = name;
  }

  @Override
  public void accept(CodeBuilder code, CodeElement element) {
    boolean endsBlock = element instanceof LabelTarget;
    if (element instanceof Instruction instruction) {
      uncounted++;
      endsBlock =
          switch (instruction.opcode().kind()) {
            case BRANCH, LOOKUP_SWITCH, TABLE_SWITCH, RETURN, THROW_EXCEPTION, INVOKE -> true;
            default -> false;
          };
    }
    if (endsBlock && uncounted > 0) {
      // A library counts for whoever called it, and the simulated machines do not count.
      if (name.startsWith("io/tidewater/")) {
        code.loadConstant(name.matches(".*/(world|rehearsal)/.*") ? 0L : 1L);
        code.putstatic(COUNTER, "weight", ConstantDescs.CD_long);
      }
      code.getstatic(COUNTER, "weight", ConstantDescs.CD_long).loadConstant(uncounted).lmul();
      code.getstatic(COUNTER, "count", ConstantDescs.CD_long).ladd();
      code.putstatic(COUNTER, "count", ConstantDescs.CD_long);
      uncounted = 0;
    }
    code.with(element);
  }
}

void main(String[] args) throws Exception {
  Path product = Path.of(args[1], "product");
  Path jdk = Path.of(args[1], "jdk");
  for (String name : Files.readAllLines(Path.of(args[0], "classpath"))) {
    try (var jar = FileSystems.newFileSystem(Path.of(args[0], name))) {
      copy(jar.getPath("/"), "(io/tidewater|io/netty|org/agrona|org/roaringbitmap|com/dynatrace)/.*", product);
    }
  }
  copy(Path.of(URI.create("jrt:/java.base")), "java/(util/(stream/|regex/)?|lang/String)[^/]*", jdk);
  int flags = ClassFile.ACC_PUBLIC | ClassFile.ACC_STATIC;
  ClassFile.of()
      .buildTo(
          jdk.resolve("java/lang/Bytecodes.class"),
          COUNTER,
          type -> type.withField("count", ConstantDescs.CD_long, flags).withField("weight", ConstantDescs.CD_long, flags));
  var command =
      new ProcessBuilder(
          Path.of(System.getProperty("java.home"), "bin/java").toString(),
          "-XX:+UnlockDiagnosticVMOptions",
          "-XX:-BytecodeVerificationRemote",
          "-XX:TieredStopAtLevel=1",
          "--patch-module=java.base=" + jdk,
          "--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "-cp",
          product + ":" + args[0] + "/*",
          Files.writeString(Path.of(args[1], "Driver.java"), DRIVER).toString());
  System.exit(command.inheritIO().start().waitFor());
}

void copy(Path from, String names, Path to) throws IOException {
  ClassFile classes = ClassFile.of(ClassFile.StackMapsOption.DROP_STACK_MAPS);
  try (var files = Files.walk(from)) {
    for (Path file : files.toList()) {
      String name = from.relativize(file).toString();
      if (name.matches(names + "\\.class")) {
        var counting = ClassTransform.transformingMethodBodies(CodeTransform.ofStateful(() -> new Counting(name)));
        Files.createDirectories(to.resolve(name).getParent());
        Files.write(to.resolve(name), classes.transformClass(classes.parse(file), counting));
      }
    }
  }
}
