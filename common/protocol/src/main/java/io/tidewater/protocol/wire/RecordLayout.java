package io.tidewater.protocol.wire;

import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.ASTORE;
import static org.objectweb.asm.Opcodes.CHECKCAST;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.INVOKEVIRTUAL;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * A record is its components in order. A {@code @Nullable} one follows a presence byte. This
 * generates the class that one would write by hand, with a call for each component and no branch.
 */
final class RecordLayout {
  private enum Kind {
    PRIMITIVE,
    REQUIRED,
    OPTIONAL,
    EXTENSION
  }

  /** {@code extension} is an {@link Extension}'s number, negated if it is advisory. */
  private record Field(String name, Class<?> type, Kind kind, Layout layout, int extension) {
    /** As in {@link Input#readLong}. */
    String primitiveName() {
      return Character.toUpperCase(type.getName().charAt(0)) + type.getName().substring(1);
    }
  }

  private static final int THIS = 0;
  private static final int STREAM = 1;
  private static final int RECORD = 2;
  private static final String LAYOUT = Type.getDescriptor(Layout.class);

  /** Where a record's layout is kept, since its class can be defined only once. */
  private static final ClassValue<RecordLayout> OF_TYPE =
      new ClassValue<>() {
        @Override
        protected RecordLayout computeValue(Class<?> type) {
          return new RecordLayout(type);
        }
      };

  private final Class<?> type;
  private final String className;
  private final List<Field> fields = new ArrayList<>();
  private @Nullable Layout generated;

  private RecordLayout(Class<?> type) {
    if (Modifier.isPrivate(type.getModifiers())) {
      throw new IllegalArgumentException(type + " must not be private if it is to be encoded");
    }
    this.type = type;
    className = Type.getInternalName(type) + "$$Layout";
    for (RecordComponent component : type.getRecordComponents()) {
      fields.add(fieldOf(component));
    }
  }

  static Layout of(Class<?> type) {
    return OF_TYPE.get(type).layout();
  }

  private static Field fieldOf(RecordComponent component) {
    boolean optional = component.getAnnotatedType().isAnnotationPresent(Nullable.class);
    Extension extension = component.getAnnotation(Extension.class);
    Kind kind =
        component.getType().isPrimitive()
            ? Kind.PRIMITIVE
            : optional ? Kind.OPTIONAL : Kind.REQUIRED;
    int number = 0;
    if (extension != null) {
      if (kind != Kind.OPTIONAL || extension.value() <= 0) {
        throw new IllegalArgumentException(
            component + " must be @Nullable, with a positive number");
      }
      kind = Kind.EXTENSION;
      number = extension.advisory() ? -extension.value() : extension.value();
    }
    Layout layout = Layouts.of(component.getGenericType());
    return new Field(component.getName(), component.getType(), kind, layout, number);
  }

  private synchronized Layout layout() {
    if (generated == null) {
      boolean extensible = false;
      Layout[] layouts = new Layout[fields.size()];
      for (int i = 0; i < layouts.length; i++) {
        layouts[i] = fields.get(i).layout();
        extensible |= fields.get(i).kind() == Kind.EXTENSION || layouts[i].isExtensible();
      }
      try {
        generated =
            (Layout)
                MethodHandles.privateLookupIn(type, MethodHandles.lookup())
                    .defineClass(generate())
                    .getConstructor(boolean.class, Layout[].class)
                    .newInstance(extensible, layouts);
      } catch (ReflectiveOperationException e) {
        throw new IllegalArgumentException("cannot encode " + type, e);
      }
    }
    return generated;
  }

  private byte[] generate() {
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    int access = ACC_PUBLIC | ACC_FINAL | ACC_SYNTHETIC;
    writer.visit(Opcodes.V17, access, className, null, Type.getInternalName(Layout.class), null);
    for (Field field : fields) {
      writer.visitField(ACC_PRIVATE | ACC_FINAL, field.name(), LAYOUT, null, null).visitEnd();
    }
    generateConstructor(begin(writer, "<init>", void.class, boolean.class, Layout[].class));
    generateWrite(begin(writer, "write", void.class, Output.class, Object.class));
    generateRead(begin(writer, "read", Object.class, Input.class));
    generateSkip(begin(writer, "skip", void.class, Input.class));
    writer.visitEnd();
    return writer.toByteArray();
  }

  private void generateConstructor(MethodVisitor code) {
    code.visitVarInsn(ALOAD, THIS);
    code.visitVarInsn(Opcodes.ILOAD, 1);
    call(code, Layout.class, "<init>", void.class, boolean.class);
    for (int i = 0; i < fields.size(); i++) {
      code.visitVarInsn(ALOAD, THIS);
      code.visitVarInsn(ALOAD, 2);
      code.visitLdcInsn(i);
      code.visitInsn(Opcodes.AALOAD);
      code.visitFieldInsn(Opcodes.PUTFIELD, className, fields.get(i).name(), LAYOUT);
    }
    end(code, Opcodes.RETURN);
  }

  private void generateWrite(MethodVisitor code) {
    code.visitVarInsn(ALOAD, RECORD);
    code.visitTypeInsn(CHECKCAST, Type.getInternalName(type));
    code.visitVarInsn(ASTORE, RECORD);
    for (Field field : fields) {
      loadReceiver(code, field);
      code.visitVarInsn(ALOAD, RECORD);
      call(code, type, field.name(), field.type());
      switch (field.kind()) {
        case PRIMITIVE ->
            call(code, Output.class, "write" + field.primitiveName(), void.class, field.type());
        case REQUIRED -> call(code, Layout.class, "write", void.class, Output.class, Object.class);
        case OPTIONAL -> {
          loadLayout(code, field);
          call(code, Output.class, "writeOptional", void.class, Object.class, Layout.class);
        }
        case EXTENSION -> {
          loadLayout(code, field);
          code.visitLdcInsn(field.extension());
          call(
              code,
              Output.class,
              "writeExtension",
              void.class,
              Object.class,
              Layout.class,
              int.class);
        }
      }
    }
    end(code, Opcodes.RETURN);
  }

  private void generateRead(MethodVisitor code) {
    code.visitTypeInsn(Opcodes.NEW, Type.getInternalName(type));
    code.visitInsn(Opcodes.DUP);
    Class<?>[] types = new Class<?>[fields.size()];
    for (int i = 0; i < types.length; i++) {
      Field field = fields.get(i);
      types[i] = field.type();
      loadReceiver(code, field);
      switch (field.kind()) {
        case PRIMITIVE -> call(code, Input.class, "read" + field.primitiveName(), field.type());
        case REQUIRED -> call(code, Layout.class, "read", Object.class, Input.class);
        case OPTIONAL -> {
          loadLayout(code, field);
          call(code, Input.class, "readOptional", Object.class, Layout.class);
        }
        case EXTENSION -> {
          loadLayout(code, field);
          code.visitLdcInsn(field.extension());
          call(code, Input.class, "readExtension", Object.class, Layout.class, int.class);
        }
      }
      if (field.kind() != Kind.PRIMITIVE) {
        code.visitTypeInsn(CHECKCAST, Type.getInternalName(field.type()));
      }
    }
    call(code, type, "<init>", void.class, types);
    end(code, Opcodes.ARETURN);
  }

  private void generateSkip(MethodVisitor code) {
    for (Field field : fields) {
      switch (field.kind()) {
        case PRIMITIVE -> {
          loadReceiver(code, field);
          call(code, Input.class, "read" + field.primitiveName(), field.type());
          code.visitInsn(Type.getType(field.type()).getSize() == 2 ? Opcodes.POP2 : Opcodes.POP);
        }
        case REQUIRED -> {
          loadReceiver(code, field);
          call(code, Layout.class, "skip", void.class, Input.class);
        }
        case OPTIONAL -> {
          loadReceiver(code, field);
          loadLayout(code, field);
          call(code, Input.class, "skipOptional", void.class, Layout.class);
        }
        case EXTENSION -> {}
      }
    }
    end(code, Opcodes.RETURN);
  }

  /** A required field's layout is called with the stream. For the rest the stream is called. */
  private void loadReceiver(MethodVisitor code, Field field) {
    if (field.kind() == Kind.REQUIRED) {
      loadLayout(code, field);
    }
    code.visitVarInsn(ALOAD, STREAM);
  }

  private void loadLayout(MethodVisitor code, Field field) {
    code.visitVarInsn(ALOAD, THIS);
    code.visitFieldInsn(Opcodes.GETFIELD, className, field.name(), LAYOUT);
  }

  private static MethodVisitor begin(
      ClassWriter writer, String name, Class<?> result, Class<?>... parameters) {
    MethodVisitor code =
        writer.visitMethod(ACC_PUBLIC, name, descriptor(result, parameters), null, null);
    code.visitCode();
    return code;
  }

  private static void end(MethodVisitor code, int returnOpcode) {
    code.visitInsn(returnOpcode);
    code.visitMaxs(0, 0);
    code.visitEnd();
  }

  private static void call(
      MethodVisitor code, Class<?> owner, String name, Class<?> result, Class<?>... parameters) {
    int opcode = name.equals("<init>") ? INVOKESPECIAL : INVOKEVIRTUAL;
    code.visitMethodInsn(
        opcode, Type.getInternalName(owner), name, descriptor(result, parameters), false);
  }

  private static String descriptor(Class<?> result, Class<?>... parameters) {
    return MethodType.methodType(result, parameters).toMethodDescriptorString();
  }
}
