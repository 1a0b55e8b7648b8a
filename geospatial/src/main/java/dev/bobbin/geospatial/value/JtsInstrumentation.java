package dev.bobbin.geospatial.value;

import static java.util.Objects.requireNonNull;

import com.google.common.io.Resources;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.invoke.MethodHandles;
import java.util.List;
import org.locationtech.jts.algorithm.NotRepresentableException;
import org.locationtech.jts.index.chain.MonotoneChainBuilder;
import org.locationtech.jts.noding.snapround.HotPixel;
import org.locationtech.jts.operation.polygonize.HoleAssigner;
import org.locationtech.jts.simplify.VWSimplifier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adds a call of {@link YieldPoints#yieldOccasionally} to the methods of JTS that are the steps of its quadratic loops and call no
 * overridable method. It defines their classes before the class loader does, so it must precede the first geometry operation.
 */
final class JtsInstrumentation {
    private static final Logger LOG = LoggerFactory.getLogger(JtsInstrumentation.class);

    /** @param neighbor another class of the same package, since a class literal of the target would load it */
    private record Target(Class<?> neighbor, String className, List<String> methodNames) {}

    private static final List<Target> TARGETS = List.of(
            new Target(MonotoneChainBuilder.class, "MonotoneChain", List.of("computeOverlaps", "select")),
            new Target(NotRepresentableException.class, "RayCrossingCounter", List.of("<init>")),
            new Target(HotPixel.class, "HotPixelIndex", List.of("query")),
            new Target(VWSimplifier.class, "TaggedLineStringSimplifier", List.of("simplifySection")),
            new Target(HoleAssigner.class, "EdgeRing", List.of("contains")));

    private static final CodeTransform YIELD_AT_START = new CodeTransform() {
        @Override
        public void atStart(CodeBuilder code) {
            code.invokestatic(ClassDesc.of(YieldPoints.class.getName()), "yieldOccasionally", ConstantDescs.MTD_void);
        }

        @Override
        public void accept(CodeBuilder code, CodeElement element) {
            code.with(element);
        }
    };

    private JtsInstrumentation() {}

    static void addYieldPoints() {
        for (Target target : TARGETS) {
            try {
                MethodHandles.privateLookupIn(target.neighbor(), MethodHandles.lookup())
                        .defineClass(transformClass(target));
            } catch (IOException | IllegalAccessException | LinkageError e) {
                LOG.warn("A cancel will not interrupt the JTS class {}: {}", target.className(), e.toString());
            }
        }
    }

    private static byte[] transformClass(Target target) throws IOException {
        // The default resolver would load the target.
        ClassFile classFile =
                ClassFile.of(ClassFile.ClassHierarchyResolverOption.of(ClassHierarchyResolver.ofResourceParsing(
                        requireNonNull(target.neighbor().getClassLoader()))));
        return classFile.transformClass(
                classFile.parse(
                        Resources.toByteArray(Resources.getResource(target.neighbor(), target.className() + ".class"))),
                ClassTransform.transformingMethodBodies(
                        method -> target.methodNames()
                                .contains(method.methodName().stringValue()),
                        YIELD_AT_START));
    }
}
